# A loss of the quorum during the wait for spare captures fails the backup

**Found by** an independent test of [that wait](missing-spare-capture.md), under logged batches, with a second node down for 62 s. Without the wait, that backup completed.

**Cause.** The captures are repeated after the snapshot time. Probably the isolated leader resigns, and its manifest is not in the store before the wait ends.

**Tried and failed.** Returning to the manifest from before the wait if the batch log had a conflict after the timeout. Not tried: storing that manifest first.

**Decision.** The wait stays: this bug needs two nodes down, and the earlier one a short outage and a later loss of pins.

**Test.** `SpareCapture.DISABLED_IsNotAwaitedAfterALongOutageOfTheBatchLog`, an expected failure.

**Since fixed:** the first captures [no longer have a time limit](backup-single-faults.md#the-first-minute), so they are simply repeated.
