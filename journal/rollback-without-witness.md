# A rollback went unnoticed if its witnesses had restarted or were down (K18, N62)

**Found by** a review of the recovery design, and reproduced by independent tests of membership changes.

**Symptom.** A node that could not reach etcd, or that was rolled back together with it, voted from an older image. QUORUM reads missed rows.

**Cause.** Peers kept a node's positions only in memory, and were asked only during its start. A boot count recurs after a rollback.

**Fix.** Each process has a random id. The `identity` file lists the recent ones with their start positions. The id is in the node record, and goes with the
positions to two peers, which save both in their `positions` file. A starting node exchanges these reports with every peer, in both directions, and repeats that
until each has answered. It stops if a report names a process that it lacks, or a position beyond that process's end. A peer's report is not replaced before that exchange.

**Test.** `RollbackWitnessTest`, and `MetadataRecoveryTest.NodeThatIsRolledBackTogetherWithEtcdStops`.
The rollback in `test_repair_restores_the_rows_that_an_undetected_rollback_lost` became detectable, so that test now also keeps the node from reaching its witnesses. Its assertions are unchanged.

**Rejected.** Saved positions without an id cannot be compared later: the node outgrows them, and a newer position would pass for evidence.

**What cannot be fixed.** Let A and B take writes while C and etcd are down. Roll back B, and start B, C and etcd. Their disks are now bit for bit those of a run in which
A and B lost power at the time of the image and took no write. In that run a quorum must serve although A never returns. So it serves in both, until A starts.

**Later.** [returning-node](returning-node.md) gives up service in that run, and also covers the writes of the last half second before a crash.

**Cost.** Format version 3. One more file sync and one more call to each peer at each start. The history covers 128 starts divided by the shard count, and at least 4.
