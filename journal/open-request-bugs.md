# Open bugs of requests: K35, K36, K46, K67

Each has a test in `tests/known_bugs/test_requests.py`. The options were reasoned through, not built.

**K35: an unlogged batch on one partition survives in part.** It needs a batch that timed out on one replica, a read of some
of its rows before the catch-up, and the loss of that disk. Sending such batches through the batch log would close it, but they
would then need a quorum at any consistency floor, and the first one etcd: `UNLOGGED` would mean nothing. The next step is a
read repair that copies the partition's other rows with the same timestamp.

**K36: a driver repeats an append after a lost connection.** The repeated frame equals that of a second client on the same host
that appends the same value with the same timestamp. Protocol v4 has no request id, so deriving list positions from the frame would
drop one of those two acknowledged appends. It would also order elements by the clients' clocks, which brings back K27.

**K46: a `varint` key loses its redundant leading bytes,** and two statements that select nothing report an error in a constant.
No stock driver sends such a key, and the number is right. The cell that keeps a decimal's scale could keep these bytes too.

**K67: a tablet of the batch log without a quorum stops every purge.** Its entries are unknown, so they can name any table. To
exempt tables without logged batches, the first such batch of each table would have to mark it in etcd, but only the first batch
of a cluster may need etcd.
