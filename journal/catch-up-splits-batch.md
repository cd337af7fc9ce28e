# A catch-up or repair copied half of a batch (catch-up-splits-batch)

**Found by** an independent test of reads. An unlogged batch that replaces a partition had reached only a cut-off node. While the others caught up, reads missed a row that exists before and after the batch.

**Cause.** A replica applied a page of differences in pieces of 16 KiB, and a page can end inside a partition.

**Fix.** A voter collects the pieces, pulls on to the end of a partition that differs, and applies each partition as one write.

**Cost.** A pull can hold 4 MiB more, and copies it once. A replica applies such a write in one step.

**Still open.** A difference above 4 MiB or half of the node's largest write, or one that takes over 5 s to pull. A batch that reaches the source between two pages of its partition.
A batch whose timestamps lie in several time windows, if files are copied.

**Tests.** `ReplicaPull.NeverShowsAPartOfABatch` and `MutationJoin`. `tests/known_bugs/test_large_batch_repair.py` shows the size limit, which read repair shares.

**Later.** [whole-writes.md](whole-writes.md) replaces this.
