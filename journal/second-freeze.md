# A second freeze exchanged no node records

**Found by** a review of [the fix of N7](removed-node-after-etcd-loss.md).

**Symptom.** A running node that had missed its removal kept serving when etcd was lost for a second time.

**Cause.** A process exchanged node records with each peer only once.

**Fix.** Each freeze begins the exchanges again.

**Test.** `MetadataRecoveryTest.NodeThatMissedItsRemovalStopsAtASecondFreeze`.
