# An overload could exceed `--shard-memory`

**Found by** `tests/integration/test_write_overload.py` on four cores. Its limit is 512 MiB. Before the read fixes, one run passed with a peak of 490 MiB, and one failed after reaching 509 MiB. With them, two
runs failed at 519 and 520 MiB.

**Cause.** The shares left no margin. The large reads of the last phases add 70 to 100 MiB to a node whose memtables, cache and request queues are all full. It was not established which of their copies take that much.

**Mitigation.** Memtables and the block cache share a quarter of the memory instead of a third. The next run's peak was 464 MiB.

**Still open.** An independent check on two cores then saw 473 MiB and 524 MiB. The excess comes with the large reads, on the node that has the 1,900 connections.

**Cost.** Memtables are flushed from 96 MiB instead of 128 MiB, and the cache is smaller under writes.
