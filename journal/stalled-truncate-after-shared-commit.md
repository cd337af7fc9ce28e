# A stalled TRUNCATE committed after its repetition had succeeded

**Found by** an independent check of [speculative-truncate-with-new-timestamp](speculative-truncate-with-new-timestamp.md)
(stalled-truncate-commits-after-no-op, etcd-pause-truncates-twice).

**Symptom.** etcd paused for 4 s, and a client with a timeout of 2 s sent `TRUNCATE` to three nodes in turn. The rows that it wrote after the third had returned were lost.

**Cause.** The first statement committed, and the third shared that commit, so the table's record lacked it. The second was newer than that record.
It had checked the record of completions only at its start, and only for a delay before its arrival.

**Fix.** Before it returns, a `TRUNCATE` raises the table's record to its own timestamp and start time, which also stops its own copies.
It then fences the table of any truncation that committed before that.

**Test.** `cql_test LateRemoval.StalledTruncateDoesNotCommitAfterARepetitionThatSharedATruncation`.

**Cost.** One more etcd read for each `TRUNCATE`. One that shares a commit adds a write and a schema refresh. The statement gets `WriteTimeout` if they fail.
