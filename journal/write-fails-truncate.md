# An INSERT made a concurrent TRUNCATE fail with Invalid

**Found by** an independent check of recorded client requests.

**Symptom.** With writes whose TTL exceeded the table's default, 34 of 40 `TRUNCATE`s failed: "altered during its truncation".

**Cause.** Such a write raises the lifetime bound in the table's record, and the resulting conflict was not retried.

**Fix.** The retry of [concurrent-truncate.md](concurrent-truncate.md). The original script now has 0 of 40 failures.

**Test.** `cql_test ConcurrentTruncate.SurvivesAWriteThatRaisesTheLifetimeBound`, added after the fix.
`KeepsAnAlterationThatOvertakesIt` showed the same conflict before it.
