# A log write could destroy the previous frame (K23)

**Found by** a review of [outside-assumptions.md](outside-assumptions.md). Frames were not aligned, so each write rewrote the sector with the end of acknowledged
frames. A device that destroys that sector in a power loss lost them. It was shown only on the simulated disk.

**Fix.** In a segment or manifest slot of 4 MiB or more, a padding frame with its own checksum seed fills each write up to a 4 KiB boundary. That covers shards with at least 4 GiB of disk and 128 MiB of memory.
Files without padding frames load as before.

**Cost.** A sync takes at least 4 KiB of the log. The device wrote that much already, but the default log of 256 MiB now fills after 65,536 syncs. Small writes that share no sync are therefore
flushed more often, into smaller files.

**Still open.** Smaller files are not padded, because a log of 2 MiB would fill in 500 syncs. Boot still rewrites each header and last frame in place, which it must after a failed sync, and the reuse of a segment rewrites its header.

**Test.** `DestroyedSectorTest` in `tests/storage`.

**Designs for the rest, none built.** Padding every file makes small disks flush after a few hundred syncs, and a second copy of each tail block doubles their writes; both would cost the scale-out of small nodes. The cheapest keeps the incomplete
last block of a file alternately in two spare blocks, and writes a block in place only once it is full. That takes 8 KiB of each of 18 files, and a second write when a frame crosses a block. It does not cover the headers, which need two copies, or the
rewrites at boot, which need a direct read to tell whether the page cache differs from the disk.
