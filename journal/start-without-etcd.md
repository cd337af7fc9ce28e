# A node starts while etcd is down or full (K83, L19)

**Problem.** A start read etcd and registered in it, and waited for both. So a restart during an outage of etcd, or while it was over its quota, took the node out until that ended.

**Decision.** A node whose saved records show it at its present address waits 5 s for each of those steps, and then goes on without them.

| Case | What the node does |
|---|---|
| etcd can be read, but refuses the registration | Its records are current, so it serves, and registers in the background |
| etcd cannot be read | It first takes the newest schema from a [quorum](metadata-history.md), and the tablets from one node of it. Its replicas serve once more than half of the nodes have answered. It uses etcd only after the checks that it skipped |

**Why a quorum.** The saved records alone are not like those of a running node that has lost etcd. The old process can have confirmed a drop or a revocation, or committed a move, without saving it.
Every acknowledged schema change is on a quorum. A source now also saves its move before the handoff, so after a restart it finds the move either ended or pending, and does not serve a pending one.
Other stale tablet records are harmless, as they are on a running node without etcd. The first version sent its own tablets to every node instead, 400 MB at 1,000 nodes.
A source that is too full to save the move relies on the one peer whose records it copies, which is not exact.

**Rollbacks.** etcd is one witness of a rolled-back disk. The peers are asked as before, and a node with a finding waits for etcd. etcd's evidence is read when it returns, before the node can overwrite it, and stops the node.
The positions of the first such start are kept in a file until then: a review showed that a second start otherwise hid the rollback for good.
A single node has no other witness, and serves the old data until then: its disk, and the silence of etcd, are the same as after a restart at the time of the image.

**Not covered.** A new node, a node at a new address and one with an accepted rollback still wait for etcd. A replica whose move was pending [waits](frozen-source-shard.md) too (K84): its source cannot learn whether
the commit was applied. A durable mark before the commit request would limit that to moves in their handoff.

**Tests.** `OfflineStartTest`, and `test_node_restarts_and_serves` with a real etcd.
