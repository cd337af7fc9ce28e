# Sequential schema statements were refused just after a pause

**Found by** an independent test of the fix in [abandoned-statements.md](abandoned-statements.md), which had caused it.

**Symptom.** A client without timestamps got `Unavailable` for up to 2 of 24 statements that it sent after its node had resumed.

**Cause.** All statements of that second were dated at the start of the pause, in a random order.

**Fix.** They keep their arrival time. Only a change that began during the pause refuses them.

**Test.** `cql_test AbandonedStatement.IsNotAssumedOfStatementsThatFollowAPause`.
