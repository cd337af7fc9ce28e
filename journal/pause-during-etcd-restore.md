# A node that was paused during a restore of etcd missed changes (N44, L5)

**Found by** an independent test of membership changes and recovery.

**Symptom.** The node never learned of a later table, or of a change of roles. With another node down, 50 of 50 writes failed.

**Cause.** The restored etcd reused revisions, and had passed the node's when it resumed. No poll had failed, so the watch went on behind those changes.

**Fix.** A gap of more than 3 s between two polls counts as an outage. The node then rewinds its watch to a checkpoint, and lists the records if etcd no
longer has that history.

**Test.** `MetadataRecoveryTest.NodeThatIsPausedDuringARestoreGetsTheLaterChanges`.

**Limit.** A suspension during which the monotonic clock stops is not seen.

**Cost.** One restart of the watch after each long pause.
