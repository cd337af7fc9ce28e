# A late copy of a DROP or TRUNCATE undid the client's next statement

**Found by** an independent test of the fix in [concurrent-conditional-statements.md](concurrent-conditional-statements.md), which had caused it.

**Symptom.** A client with speculative execution dropped and created a table within 100 ms. A delayed copy of the `DROP` then dropped the new table.

**Cause.** The creation had replaced the drop's record, so the copy passed for a concurrent statement of another client.

**Fix.** The record keeps the timestamps of the object's last 256 statements. A drop never counts as concurrent, because one that
changed nothing leaves no timestamp.

**Cost.** A drop that loses a race against a later creation or truncation gets `Unavailable`.

**Test.** `cql_test AbandonedStatement.SpeculativeCopyDoesNotUndoTheNextStatement`.
