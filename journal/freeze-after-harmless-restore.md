# A restore of etcd that lost nothing froze a later start

**Found by** an independent test of the [fix of N7](snapshot-restore-detection.md), which caused it.

**Symptom.** etcd was moved by a snapshot while the nodes ran. After a later crash of all nodes, the metadata was frozen.

**Cause.** Only a start and a rebuild stored etcd's new Raft offset.

**Fix.** A running node stores it too, once its comparison has found no lost change and most nodes answer.

**Test.** `test_snapshot_restore_that_running_nodes_have_verified_freezes_no_start`.

**Cost.** Three requests from each node after its start and after an outage of etcd, and three from the whole cluster every 2 s, because a quick restore can fall between two polls.
