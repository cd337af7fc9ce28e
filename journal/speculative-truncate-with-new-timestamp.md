# A speculative TRUNCATE of the Java or Go driver ran again

**Found by** an independent check of [speculative-truncate](speculative-truncate.md) (speculative-truncate-runs-twice).

**Symptom.** `TRUNCATE` returned, the client inserted rows, and the second execution deleted them, with a paused node or a speculative delay of 10 ms.

**Cause.** These drivers give each execution a new timestamp, so it was neither a copy nor overtaken.

**Fix, in part.** A `TRUNCATE` records when it ends, and one that was sent before that and arrives over 1 s late is refused. One that arrives before the
first has fenced the old table only waits for that fence, because the new table is still empty.

**Tests.** `cql_test AbandonedStatement.DelayedCopyWithANewTimestampDoesNotTruncateAgain` and `CopyThatArrivesBeforeTheFenceSharesTheTruncation`.

**Cost.** One etcd read and one write for each `TRUNCATE`.

**Still open.** An execution that arrives after the fence, and less than 1 s late. It equals the `TRUNCATE` of a second client that has just written a row, so it cannot be
skipped, and refusing it would fail [concurrent clients](concurrent-conditional-statements.md).

**Replaced** by [order-of-schema-statements](order-of-schema-statements.md), which also has what remains.
