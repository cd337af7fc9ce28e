# A speculative copy of a TRUNCATE ran late

**Found by** an independent test of the fix in [abandoned-statements.md](abandoned-statements.md).

**Symptom.** A driver sent one `TRUNCATE` to a paused node, and speculatively to another, where it succeeded. When the node resumed,
100 of 100 newer rows were lost.

**Cause.** Both executions have the same client timestamp, and only a lower one was refused.

**Fix.** A creation, truncation or drop with the timestamp of the object's last one is refused too.

**Test.** `cql_test AbandonedStatement.SpeculativeCopyDoesNotTruncateAgain`.
