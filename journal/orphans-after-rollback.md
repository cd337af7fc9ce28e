# An accepted rollback deleted rows from before the image (N9)

**Found by** an independent test of membership changes and recovery.

**Symptom.** All disks were rolled back to before a merge. After `--accept-rollback`, 0 of the 128 rows that every image held were left. A move had the same effect.

**Cause.** The records no longer listed the old replicas, so they were deleted, although the listed ones had gone with the rollback.

**Fix.** After an accepted rollback, the rows and tombstones of such a replica are written to its table at QUORUM, with their timestamps, before it is
deleted. That waits until the tablet serves again, and the file `rolled-back` carries it over restarts.

The first version always copied, and a review showed that it revived rows that intact replicas had deleted and purged. Each accepted loss and each
accepted rollback now leaves a key in etcd. Without such a key for the tablet, the orphan is only kept until enough replicas for a rebuild are intact.
Waiting for all of them kept the space while one node was down (`AnOrphanIsDeletedWhileOneOfThreeReplicasIsDown`).
One key for each rolled-back node also counted for later tables, as an independent test showed, so a rollback leaves one for each tablet, with its version.

An independent test then found that concurrent copies filled a disk that was 66% full, and none of them ended. A shard now copies one orphan at a
time (`OrphansThatExceedTheFreeSpaceAreCopied`).

**Test.** `AcceptedRollbackTest.RowsOfTabletsThatHaveMergedSinceAreKept` and `RowsOfReplicasThatHaveMovedSinceAreKept`;
`RowsThatIntactReplicasHaveDeletedDoNotReturn`.

**Rejected.** Pointing the records back at the old replicas cannot undo a merge that another node has kept. Skipping the copy if the tablet has
intact voters loses the rows of a node that starts after the tablet was rebuilt empty.

**Cost.** The copy can undo deletions whose tombstones were purged, as the node's other replicas can. Reads miss the rows until it has ended,
which `tabletdb wait` waits for. The keys have since [moved into the tablet record](accepted-loss-after-etcd-wipe.md).
