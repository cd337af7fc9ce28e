# The last resort for an empty disk was refused (N46)

**Found by** an independent test of membership changes and recovery.

**Symptom.** On three nodes with one table at RF 1, a node with an empty disk refused to start, and `node remove --accept-data-loss` was refused too.

**Cause.** The start needed a removal, and the removal needed a spare node.

**Fix.** A removal with `--accept-data-loss` that is refused records the acceptance in the node record, and says so. A start with an empty directory then
replaces the node. A node that serves again clears the acceptance.

**Test.** `test_only_replica_is_replaced_although_no_node_can_leave`.

**Rejected.** Letting the flag remove the node would break the promise that a removal leaves at least RF nodes.

**Cost.** The command still exits with an error, although it has changed a record.
