# Concurrent conditional schema statements were refused as abandoned

**Found by** an independent test of the fix in [abandoned-statements.md](abandoned-statements.md), which had caused it.

**Symptom.** Six clients ran the same `CREATE ... IF NOT EXISTS`, `TRUNCATE` or `DROP ... IF EXISTS` at once. Up to 17 of 90 got `Unavailable`.

**Cause.** The check of the order ran before etcd could report the conflict after which such a statement is a no-op. It also took
timestamps 1 ms apart for a repetition after a timeout.

**Fix.** The check first reports a conflict, and refuses only if the transaction still has a change to make. Statements that were sent
within 100 ms of each other (1 s for alterations) may commit in any order during their first second.

**Test.** `cql_test AbandonedStatement.IsNotAssumedOfConcurrentClients`.
