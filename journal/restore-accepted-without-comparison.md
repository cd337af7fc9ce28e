# Nodes accepted a restore of etcd without comparing a record

**Found by** an independent test of the [periodic restore check](freeze-after-harmless-restore.md).

**Symptom.** A load balancer switched, between two polls, to a restored etcd with a higher revision. Nothing froze, and an `ALTER TABLE` succeeded without effect.

**Cause.** The check stored the new Raft offset on the assumption that a comparison had preceded it. That is false when its timer starts it.

**Fix.** A node that detects a restore lists and compares all records. So does one that sees the stored offset change, because it can no longer detect that restore.

**Test.** `test_restore_between_two_polls_freezes_the_metadata`. The comparison after a change of the offset has no test of its own.

**Cost.** About two listings by each node after a restore from a snapshot, and one after a `metadata rebuild` that found no freeze.

**What remains.** Such a restore is unnoticed until the next check of any node, at most 2 s for each node of the cluster. A schema change in that interval can diverge.
