# A backup held parts of the batches of a removed node

**Found by** an independent test of the operator's tools. A complete backup restored one of the two rows of 43 to 105 of 200 logged batches.

**Cause.** A tablet may be captured again only if no logged batch ran since the backup began. Only its coordinator knows of a finished batch, and removed nodes were not asked.

**Fix.** A node that was a member at the captures and has been removed counts as a coordinator of batches, like one that has restarted.

**Test.** `BackupTopology.DoesNotCaptureAgainAfterALoggedBatchOfARemovedNode` failed without the fix.

**Cost.** In a cluster that has ever logged a batch, a backup fails if a node is removed and a tablet has no spare capture left.

## A node that joins and leaves during the backup

That fix compared the removed nodes with the members at the captures, and so missed a node that joined later. Records have no time of removal,
and counting every removed node would refuse each later second capture.

Removed nodes keep their records, so their number never decreases. The job now records that number at its start, and any increase counts as a
logged batch. A set of ids would say the same in more bytes, in a record that is rewritten four times a second. A job of an earlier release
has the count 0, which can only refuse more.

`BackupTopology.DoesNotCaptureAgainAfterALoggedBatchOfAnAddedAndRemovedNode` failed before, and `CapturesAgainAlthoughANodeWasRemovedBeforeTheBackup` covers the other side.
