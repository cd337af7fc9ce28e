# An empty node founded a second cluster in a wiped etcd (K85)

**Problem.** A node with an empty directory that found an empty etcd created a cluster. After a wipe of etcd, a replaced machine could do so before any old node had started.
The old nodes then refused that etcd, and clients of the new node saw an empty database.

**No node can tell.** In the first start of a new cluster and in that start, the node has the same empty directory, the same settings and the same empty etcd, and it knows no peer.
The first must create a cluster and the second must not. So the difference has to come from the operator.

**Decision.** `server --create-cluster` writes the cluster record and exits, so it cannot stay in a unit file by accident. A node with `join-only` waits for that record.
The setting is on for every node that has a `--config` file, which includes all existing installations of the package, and for the nodes of `cluster start` and `cluster add`.

| Option | Why it lost |
|---|---|
| `join-only` for every node | Scripts and benchmarks that start throwaway clusters with flags alone would all break, among them some that this project cannot edit |
| Deciding by `--secrets` | The same scripts use it too |
| A step in the systemd unit that runs once on each machine | A replaced machine runs it again, which is the case to prevent |
| Old nodes replace a cluster that has no keyspace | An application that runs `CREATE KEYSPACE IF NOT EXISTS` at its start defeats it |

**What remains.** A node that is started with flags alone, and without `--join-only`, still creates a cluster. That was examined again, and stays. The reference of `f53864a` gives
`server --etcd URL --data-directory D` as the whole command for a node, also for the first one. Every way to refuse the start after a wipe refuses that one too, because the two have the same inputs:

| Further option | Why it lost |
|---|---|
| etcd's revision or cluster id shows an earlier use | A wiped data directory starts at revision 1, and its id follows from the same member list. An etcd that other programs share has a high revision from the start |
| Wait a few seconds for an old node's freeze marker | A running old node already writes that marker, and it blocks the creation. Waiting covers only those seconds, and not the power loss in which the empty node starts first; and it delays every first start |
| Join only if `--host` is not a loopback address | The released command is also used with real addresses, in containers |

No data is lost: the old nodes refuse the second cluster and keep their files. A release that may break that command should make `join-only` the default.

**Test.** `test_empty_node_that_starts_first_after_a_wipe_of_etcd_joins_the_old_cluster`, and `test_deployment_sequence_of_the_manual` for the package.
