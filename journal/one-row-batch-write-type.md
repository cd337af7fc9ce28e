# N15: a batch that skipped the log promised a replay

**Found by** an independent test of batches and write errors.

**How it showed.** With the coordinator cut off, 64 of 64 logged batches on one row failed with write type `BATCH` and were never
applied.

**Cause.** Such a batch is written directly, but kept its write type.

**Fix.** It reports `BATCH_LOG`, or `SIMPLE` if it is not idempotent. Both mean "completely or not at all", which holds for one
row.

**Test.** `Server.LoggedBatchOnOneRowDoesNotPromiseAReplay`.
