# A log write could destroy the previous frame (K23)

**Found by** a review of [outside-assumptions.md](outside-assumptions.md). Frames were not aligned, so each write rewrote the sector with the end of acknowledged
frames. A device that destroys that sector in a power loss lost them. It was shown only on the simulated disk.

**Fix.** In a segment or manifest slot of 4 MiB or more, a padding frame with its own checksum seed fills each write up to a 4 KiB boundary. That covers shards with at least 4 GiB of disk and 128 MiB of memory.
Files without padding frames load as before.

**Cost.** A sync takes at least 4 KiB of the log. The device wrote that much already, but the default log of 256 MiB now fills after 65,536 syncs. Small writes that share no sync are therefore
flushed more often, into smaller files.

**A start** rewrote each header and last frame in place, because after a failed sync the page cache can have bytes that the device lacks. It now compares them with a direct read, and writes only those that differ, which nobody
has acknowledged. A file system without direct reads gets the old rewrite.

**Still open.** Smaller files are not padded, because a log of 2 MiB would fill in 500 syncs. The reuse of a segment rewrites its header; if that is destroyed, no write is lost, but the node takes its log for damaged.

**Test.** `DestroyedSectorTest` in `tests/storage`.

**Designs for the rest, none built.** Padding every file makes small disks flush after a few hundred syncs, and a second copy of each tail block doubles their writes; both would cost the scale-out of small nodes. The cheapest keeps the incomplete
last block of a file alternately in two spare blocks, and writes a block in place only once it is full. That takes 8 KiB of each of 18 files, and a second write when a frame crosses a block. It does not cover the headers, which need two copies.

A design without a second write exists: a frame that fits the last block is written, with the earlier frames of that block, alternately to that block and the next, and any other frame starts a new block.
Frames of 2 to 4 KiB, which a busy shard writes, would then take up to twice their size. The log of such a shard is a 50th of its disk and decides when it flushes, so it would flush up to twice as often.
That is an estimate. It also needs a new layout, with a loader that chooses between two copies. At RF 3 the restarted replica is unconfirmed until it has caught up, so the loss needs RF 1, or destroyed sectors on two nodes.
