# A stale node that started first after a wipe of etcd voted (N62, N7)

**Found by** an independent test of membership changes and recovery.

**Symptom.** A rolled-back node that started before its peers kept its vote, and QUORUM reads missed half of the rows. A node that had missed its removal
served in the same way.

**Cause.** The node compared its boot count only with the records that it had at its start. It also raised the count at each start, until that reached the
peers' value.

**Fix.** A start with frozen metadata does not raise the boot count until the rebuild. The node exchanges node records with every peer that answers, in
both directions, and stops if its own is newer. Its replicas serve only after more than half of the members have answered.

**Test.** `MetadataRecoveryTest.RolledBackNodeThatStartsFirstAfterAWipeIsRebuilt` and `NodeThatMissedItsRemovalDoesNotServeAfterAWipe`.

**Rejected.** A check at the delayed registration comes after the wrong answers. Waiting in the boot would deadlock, since a booting node answers
no call. Waiting for all peers would let one dead node stop the cluster.

A node that is rolled back by one boot together with etcd is covered by [rollback-without-witness](rollback-without-witness.md).

**Cost.** While the metadata is frozen, a minority of the nodes that restarts alone serves no replica.
