# A rolled-back node created a replica of a new table again, empty (K22)

**Found by** a review of the move protocol.

**Symptom.** A disk was rolled back to before a table's creation. The node served that table without its rows.

**Cause.** A replica that has never moved may be created from its record, and it took writes before anyone knew that it existed.

**Fix.** It takes no write until etcd has the manifest position of its creation, or a peer if etcd takes over 100 ms. Such a rollback is then an ordinary one.
The other path, a forked record that lists a replica that has moved away, is closed by [fork-after-etcd-restore](fork-after-etcd-restore.md).

**Test.** `DiskRecoveryTest.ImageFromBeforeATableDoesNotCreateItsReplicasAgain`; `NewTableTakesWritesIfEtcdFailsBeforeItsReplicasExist` for the cost.

**Rejected.** Clearing `is_initial` needs one transaction for each replica instead of a few for each node, and makes the first write depend on etcd.

**Cost.** The first writes after `CREATE TABLE` or `TRUNCATE` wait for one write to etcd. A node that loses etcd and all peers within those milliseconds takes no write for that table until one returns.
