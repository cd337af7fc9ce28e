# A move's source served nothing after a restart with frozen metadata (K84)

**Found by** a review of the recovery guide.

**Symptom.** Every replica of that shard was unavailable until `metadata rebuild`.

**Cause.** A shard admitted requests only after it had restarted its moves in etcd.

**Fix.** It admits them at once, except for the replicas that move.

**Test.** `MetadataRecoveryTest.SourceOfAPendingMoveServesItsOtherReplicasWhileFrozen`.

**What remains.** The moving replica waits, because its commit may have been applied. The expected failure of K84 reads that one.
