# Open bugs of requests: K35, K36, K67

Each has a test in `tests/known_bugs/test_requests.py`. The options were reasoned through, not built.

**K35: an unlogged batch on one partition survives in part.** It needs a batch that timed out on one replica, a read of some
of its rows before the catch-up, and the loss of that disk. Sending such batches through the batch log would close it, but they
would then need a quorum at any consistency floor, and the first one etcd: `UNLOGGED` would mean nothing. The next step is a
read repair that copies the partition's other rows with the same timestamp.

**K36: a driver repeats an append after a lost connection.** See [repeated-append](repeated-append.md).

**K67: a tablet of the batch log without a quorum stops every purge.** Its entries are unknown, so they can name any table. To
exempt tables without logged batches, the first such batch of each table would have to mark it in etcd, but only the first batch
of a cluster may need etcd.

For a table that has had a logged batch, K67 cannot be fixed: an unreachable entry may hold an older write under any of its tombstones, and that batch must still be applied
whole. For the others one design is untried: a batch marks a quorum of each tablet that it names, and a repair that finds no mark skips the seal.
It was not built. A mark in memory ends with a restart, and a batch can log its entry after the seal that follows. So the mark must be stored, and follow every move, split,
merge, rebuild and restore. One lost mark would let a replay bring deleted data back, whereas K67 only delays the release of space and gives no wrong answer.
