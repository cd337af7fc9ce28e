# A revoked right kept working on a cut-off node (K54)

**Found by** a review of the documented limits, and shown by an independent test of access control.

**Symptom.** After an acknowledged `REVOKE`, `DROP ROLE` or password change, the role logged in, read and wrote through a node that
reached a quorum, but neither etcd nor the statement's coordinator.

**Cause.** A node that did not confirm the new roles was only logged.

**Fix.** `REVOKE`, `ALTER ROLE` and `DROP ROLE` are acknowledged only when every node has the change. Otherwise they fail with
`WriteTimeout` and name the nodes. They still commit first: a refusal would keep an operator from revoking a right on the other nodes.

**Cost.** While a node is down and not removed, these statements take effect but report an error. The roles' version in each replica
request would need only a quorum. It was not built: it changes the read and write paths, and covers neither logins nor a table with
`consistency_floor = 'ONE'`.

**Test.** `test_revocation_is_not_acknowledged_while_a_node_can_miss_it`.
