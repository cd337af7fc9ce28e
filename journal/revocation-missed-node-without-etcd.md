# K54: a node without etcd honoured a revoked right

**Found by** an independent test of access control; it is what [revocation-in-partition](revocation-in-partition.md) left.

**Symptom.** The revocation failed and named the node, but the role went on reading and writing through it for as long as the partition lasted.

**Cause.** Roles reached a node only from etcd or from the statement's coordinator.

**Fix.** After 1.5 s without an answer of etcd, a node asks three peers for a newer cluster record twice a second. That is sooner than the statement reports its timeout.
The roles' version in replica requests lost: it covers neither logins nor local reads at `consistency_floor = 'ONE'`, and changes the data path.

**Test.** `server_test RoleFetch.NodeWithoutEtcdLearnsARevocationFromItsOnlyPeer`.

**Cost.** Six small calls a second for each node during an outage of etcd, only in a cluster with roles.

**What remains.** A node that reaches no peer with the change cannot learn it, and after it reaches one it needs about a second. The statement is not acknowledged in that case.
