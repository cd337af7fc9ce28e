# A stale node accepted a restore of etcd although its peers knew lost changes

**Found by** an independent test of the [acceptance of harmless restores](freeze-after-harmless-restore.md), which caused it.

**Symptom.** Only a node that had missed a `CREATE TYPE` reached the restored etcd. After a crash of all nodes it started without a freeze, and committed a conflicting type.

**Cause.** Each peer that answered counted for the majority, whatever it knew. A starting node also compared revisions, but etcd's revision soon passes that of a cut-off peer.

**Fix.** Before a running or starting node stores the Raft offset, it fetches its peers' records and compares them with etcd. A lost change freezes the metadata.

**Test.** `test_restore_is_not_accepted_if_a_peer_knows_a_lost_change`.

**Cost.** After a restore, at least one node fetches the records of all others. A random delay, up to 0.5 s for each node of the cluster, keeps most nodes from doing so.
