# A complete backup with many logged batches could not be restored

**Found by** an independent test of backups, through [the wait for spare captures](spare-wait-collects-batches.md). Slow captures have the same effect.

**Cause.** A restore sends all stored batches of a tablet in one request, and a request has at most 128 MiB.

**Fix.** A backup fails if it would store over 112 MiB of batches for one tablet.

**Test.** `FirstCapture.FailsIfARestoreCouldNotSendItsBatches` fails without the fix.

**Cost.** Such a backup must be repeated. The leader still reads all those batches into memory first, without a limit.
One stalled disk delays the captures by 10 s; with 14 MB/s of batches the leader then used up to 939 MiB (stalled-disk-collects-batches, open).
