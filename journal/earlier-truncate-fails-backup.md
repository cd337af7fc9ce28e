# A TRUNCATE before a backup could fail it

**Found by** an independent test of [the check for a successor](truncate-in-log-read-tears-batches.md), with logged batches and no fault.

**Cause.** A batch that meets a `TRUNCATE` stays in the log until its replay. The check compared only names, and took the table's predecessor for its successor.

**Fix.** It skips tables that were already dropped when the captures began.

**Test.** `FirstCapture.IgnoresALoggedBatchOfATableThatWasTruncatedEarlier`.

**Cost.** None.
