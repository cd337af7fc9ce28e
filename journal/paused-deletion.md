# K16: a paused deletion could remove a file of a later backup

**Found by** the design review in [backup-deletion.md](backup-deletion.md).

**How it showed.** Only by reasoning: a process that stops for over 9 minutes between its deadline check and its request deletes a file that a later backup has uploaded again.

**Cause.** The marker expired after 10 minutes, whether or not its writer could still act.

**Fix.** A marker does not expire while a node of the cluster is unresponsive, nor for a minute afterwards.

**Test.** `backup_test BackupMaintenance.TheMarkerOfAPausedLeaderDoesNotExpire`.

**Cost.** If a node dies during a deletion, a backup that needs a marked file waits until the node returns or is removed.

## Fencing in the store

That fix left out a paused process of another cluster or of a removed node, and a call that a hung mount delays.

**Fix.** Each marker has a fence. In a directory, a deletion renames each file into a directory of its marker before it unlinks it, and the expiry removes that directory first. On S3, each `DELETE` is signed with a time from before the marker. S3 refuses it 15 minutes later, and the marker lasts 20.

**Test.** `backup_test BackupMaintenance.ADeletionThatOutlastsItsMarkerRemovesNoFile`, and `ObjectStoreContract.DeletesOnlyWhileTheFenceIsOpen` on a real directory and MinIO.

**Rejected.** A new object name for each file that an expired marker lists: the markers would stay for ever, and every reader would need a map of names. Backdating the signature to keep 10 minutes: a store with a shorter limit would refuse every deletion.

**Cost.** One rename for each deleted file. On S3, a backup waits 20 minutes instead of 10 for the marker of a crashed deletion.

**Not covered.** A cluster time over 5 minutes ahead of S3, a store that ignores the time of a signature, and a deletion by an older version.

**Since replaced** by [the catalog](backup-catalog.md), which has its own tests.
