# A removed node served beside peers that knew of its removal (B46, O16)

**Found by** an independent test of membership changes. A node was removed while it was cut off. Its links to the peers healed, but not that to etcd. It went on acknowledging writes at RF 1, and 112 of 300 were lost.

**Cause.** A running node learned of its removal only from etcd, or from the exchange of node records while the metadata is frozen.

**Fix.** For each call and heartbeat, the server looks the caller up in its view. A removed caller gets its own record in a *notice* frame, before the answer, and applies it to the views of all shards.
That closes its replicas and stops it, as the record from etcd would.

**Rejected.** Refusing the calls of a removed node would fail the requests that a decommissioned node still drains. Polling a few peers takes long if only one of many knows. A call back to the removed node needs a connection in the other direction.

**Tests.** `MissedRemovalTest`.

**Cost.** One lookup in the map of nodes for each frame, which was not measured. Both binaries must know format version 5, but the upgrade need not be finalized.

**No fix is possible for the rest.** Cut a node off from its peers and etcd, but not from a client. In one history nothing else happens; in the other the operator removes it. It receives the same messages in both, so it acts the same.
In the first it must acknowledge a write to a table that needs one replica, however long the cut lasts, so it does in the second. A lease would end that promise for every outage of etcd. The removal cannot wait for the node either, since it exists for a dead one,
and for such a table it already needs `--accept-data-loss`. The expected failures `test_removed_node_*` show both cases.
