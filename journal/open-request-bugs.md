# Open bugs of requests: K35, K36, K67

Each has a test in `tests/known_bugs/test_requests.py`. The options were reasoned through, not built.

**K35: an unlogged batch on one partition survives in part.** It needs a batch that timed out on one replica, a read of some
of its rows before the catch-up, and the loss of that disk. Sending such batches through the batch log would close it, but they
would then need a quorum at any consistency floor, and the first one etcd: `UNLOGGED` would mean nothing. The next step is a
read repair that copies the partition's other rows with the same timestamp.

**K36: a driver repeats an append after a lost connection.** The repeated frame equals that of a second client on the same host
that appends the same value with the same timestamp. Protocol v4 has no request id, so deriving list positions from the frame would
drop one of those two acknowledged appends. It would also order elements by the clients' clocks, which brings back K27.

No server can fix it. In one run, node 1 applies a frame and dies before its response leaves, and the client sends the frame to node 2. In another, node 1 dies
just after the response, and a second process on that host sends the same bytes to node 2. All disks and surviving nodes have the same history in both, because the
`STARTUP` of the Python driver 3.29.3 has no client id. The list must get one element in the first run, and two in the second.
Equal frames are common: two processes that each sent 20,000 appends with that driver at once sent 47 equal bodies, in one run. Merging them would lose
47 acknowledged writes without any fault. Refusing the second frame would fail them, and needs a durable record of every such write.
A client id inside the prepared id would cover no simple statement, and the driver requires the same id from every node.

**K67: a tablet of the batch log without a quorum stops every purge.** Its entries are unknown, so they can name any table. To
exempt tables without logged batches, the first such batch of each table would have to mark it in etcd, but only the first batch
of a cluster may need etcd.

For a table that has had a logged batch, K67 cannot be fixed: an unreachable entry may hold an older write under any of its tombstones, and that batch must still be applied
whole. For the others one design is untried: a batch marks a quorum of each tablet that it names, and a repair that finds no mark skips the seal.
It was not built. A mark in memory ends with a restart, and a batch can log its entry after the seal that follows. So the mark must be stored, and follow every move, split,
merge, rebuild and restore. One lost mark would let a replay bring deleted data back, whereas K67 only delays the release of space and gives no wrong answer.
