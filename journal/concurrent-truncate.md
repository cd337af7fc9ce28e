# A statement that met a TRUNCATE had no effect (N2)

**Found by** an independent test of schema changes.

**Symptom.** With a concurrent `TRUNCATE`, 19 of 60 tables survived an acknowledged `DROP TABLE IF EXISTS`, and 23 of 60 rows expired
after an acknowledged `ALTER TABLE IF EXISTS` had turned off the TTL. Of two concurrent `TRUNCATE`s, one was `Invalid`.

**Cause.** The statement turned the name into an id before its transaction, and `TRUNCATE` gives the name to a new id. The
transaction's `not_found` was taken for a missing table.

**Fix.** After `not_found` or `conflict`, the statement reads the schema and runs again if the name has another record, at most 16
times. A `TRUNCATE` whose table was replaced after its first read succeeds without a second truncation, once the old table is fenced:
a repetition would delete rows that were written after the first had returned. The confirmation that follows a change of columns
or types goes to the table that has the name now.

**Test.** `cql_test ConcurrentTruncate.*`.
