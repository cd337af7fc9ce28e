# The manifest from before the wait for spare captures got later batches

Ids: fallback-manifest-tears-batches, fallback-manifest-lacks-column and fallback-manifest-lacks-grants. **Found by** an independent test of [that fallback](spare-wait-truncate-fails-backup.md).

**How it showed.** With one node down and a `TRUNCATE` during the wait, a restore had parts of logged batches, or cells of a column that its schema lacked.

**Cause.** The captures and the schema were those from before the wait, but the batch log and the roles were read after it.

**Fix.** The collector first completes the manifest with its batches, without a wait. Only then does it wait for missing spares, and it returns to that whole manifest after an error or a change of a table.

**Test.** `SpareCapture.IsNotAwaitedAfterATruncation` now logs a batch during the wait.

**Cost.** If a spare is missing, the batch log is read twice, and the leader holds two manifests.
