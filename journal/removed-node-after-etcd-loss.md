# A removed node served again after etcd was wiped (N7)

**Found by** an independent test of membership changes and recovery.

**Symptom.** A removed node that started first after a wipe of etcd served, and could lead. At RF 1 it gave stale reads and lost 85 of 300 writes.

**Cause.** The boot never read the file `removed`. While the metadata was frozen the registration ran in the background, and its failure was only logged.

**Fix.** The file refuses the start, and a step of the start that fails later stops the node. A node that never learned of its removal is covered by
[first-boot-after-etcd-loss.md](first-boot-after-etcd-loss.md).

**Test.** `MetadataRecoveryTest.NodeThatKnowsOfItsRemovalDoesNotStartAfterAWipe`.

**A gap** was found by an independent test of this fix. In an etcd that was restored to before the removal, the node registered, and its active record
got the version of the removed one. It served even after the rebuild. A removed record now wins whatever the versions, and a node also asks its peers
when it freezes later (`RemovedNodeThatRegistersInARestoredEtcdStops`). Until a peer starts, nothing tells that node of its removal, and it serves.

**Cost.** None.
