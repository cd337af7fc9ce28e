# A read repair took a round out of its snapshot

**Found by** a review of [read snapshots](read-snapshots.md), and shown on a simulated cluster: a later round returned a row that was written after the first.

**Cause.** A hedged repair asked the spare replica for the snapshot, which it does not hold. The coordinator took that error for a failure to store the repair. So it asked all
replicas, as it does for full disks, and such a round read their current state. The page could then hold half of a batch.

**Fix.** The spare replica is compared in its current state. If no quorum can store the repair, the snapshot counts as lost, and the partition is read again from one that all responsive replicas hold.

**Cost.** One more read of the partition when disks are full and replicas differ.

**Test.** `FullDiskSnapshotTest`.
