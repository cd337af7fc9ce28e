# A backup held parts of the batches of a removed node

**Found by** an independent test of the operator's tools. A complete backup restored one of the two rows of 43 to 105 of 200 logged batches.

**Cause.** A tablet may be captured again only if no logged batch ran since the backup began. Only its coordinator knows of a finished batch, and removed nodes were not asked.

**Fix.** A node that was a member at the captures and has been removed counts as a coordinator of batches, like one that has restarted.

**Test.** `BackupTopology.DoesNotCaptureAgainAfterALoggedBatchOfARemovedNode` failed without the fix.

**Cost.** In a cluster that has ever logged a batch, a backup fails if a node is removed and a tablet has no spare capture left.

**Still open.** A node that joins after the captures, coordinates every batch and is removed before the second capture. Records have no time of removal, and counting all removed nodes would refuse every later second capture. `DISABLED_DoesNotCaptureAgainAfterALoggedBatchOfAnAddedAndRemovedNode` shows it.
