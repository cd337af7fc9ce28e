# An abandoned DROP IF EXISTS dropped a table that was restored later

**Found by** an independent check of [abandoned-statements](abandoned-statements.md), as a lead; a simulated test reproduced it.

**Symptom.** `DROP TABLE IF EXISTS` was delayed, and its repetition found no table. The table was then created as a restore does it, and the first
statement dropped it.

**Cause.** Neither a statement without effect nor a restore leaves a statement record.

**Fix.** Each drop, also one without effect, writes a second record that only drops check. Writing the object's own record would refuse
concurrent creations.

**Test.** `cql_test AbandonedStatement.DoesNotDropATableThatIsRestoredAfterARepetitionWithoutEffect`.

**Cost.** One etcd write for a drop without effect. If etcd refuses that write, the statement still succeeds, without this protection.
