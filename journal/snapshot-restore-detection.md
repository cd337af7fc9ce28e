# A removed node served from a restored etcd (N7)

**Found by** an independent test of membership changes and recovery.

**Symptom.** A node was removed while it was down, and etcd was restored to before that. The node started first, and acknowledged writes at RF 1 that the cluster never saw.

**Cause.** A node noticed a restore only by a record that etcd lacked. An [earlier argument](recovery-without-any-witness.md) said that nothing else could tell. It overlooked etcd's Raft log.

**Fix.** Each revision takes a Raft entry, so the Raft index minus the revision never decreases. `etcdctl snapshot restore` keeps the revision and begins a new log.
The first node stores that difference in etcd, where a snapshot includes it. A node that starts, finds a lower one, and reaches at most half of the nodes freezes the metadata.
Its replicas then wait for most nodes, and it commits nothing, which also prevents K21's forks. A rebuild stores the new difference, and so does a start beside a majority that is not frozen.

etcd's status is local to a member and reads the two numbers at different times. Linearizable reads before and after it give bounds, so load causes no false freeze.

**Rejected.** etcd's cluster id is the same after a restore with the same URLs, and its term can be. Waiting for most nodes at every start would end the service of one replica
at `consistency_floor = 'ONE'`.

**Test.** `test_removed_node_takes_no_write_after_a_snapshot_restore`.

**Cost.** Three more requests to etcd at each start. If all nodes were stopped for the restore, `metadata rebuild` is needed even if nothing was lost.

**What remains.** An image of etcd's directory has the old log too, so etcd and the node have exactly the bytes that a power loss would have left; the expected failure of N7 shows that case.
The node also serves if most nodes run and all of them missed the removal.
An independent test found that a removed node that never stopped serves too, as it does while it is cut off; a second expected failure shows that.

**Failed attempt (running-removed-node-misses-restore).** A running node that detected a restore and reached no majority was made to freeze the metadata. It froze, and still lost 50 of 50 writes, because a freeze stops no running replica.
Closing its replicas would only shorten the loss: in the same run it had acknowledged 50 of 50 writes after its removal and before the restore. Only a lease could prevent those, and that would stop a replica at RF 1 in every outage of etcd.
