# An accepted loss discarded intact blocks (K24)

**Found by** a review of [partial-rebuild.md](partial-rebuild.md). At RF 1, one flipped bit and `tablet accept-data-loss` cost the whole SSTable. If the file had old tombstones, it
also cost the older rows of all its tokens in other files.

**Cause.** The unit of damage was the file.

**Fix.** After an acceptance, the replica checks each block of its damaged files and merges the intact ones. A file that has become readable again loses nothing.
The filter for lost tombstones covers only the tokens from the last intact block before a gap to the first after it.
If only the footer is damaged, the root is found by trying each size up to 128 KiB against its checksum. The same search for every block would hash about 500 MB for each 32 KiB.

**A damaged root or leaf** first lost all its blocks, because blocks have no length field. I had assumed that a search by checksum is quadratic, which is true only backwards: from a known start the seed is fixed, so
one streaming hash with a digest after each byte finds the end of a section in linear time. `search_section` does that from the start of the file, or from the previous leaf. Parsing a block to find its length would be faster,
but runs the decoder on unverified bytes, whose row count can allocate gigabytes.

**A damaged block in a part without an index** ended that search, because the next start is unknown, and trying every pair of start and end is quadratic. The decoder of a block's outline now selects the starts to try:
it rejects almost every other offset within a few bytes, and gets no row count above four million. A search backwards from the next leaf would need no decoder, but has no start once the root and the footer are damaged.

**What is still lost.** The first block after such damage, if its outline exceeds 4 MiB, which takes static cells or range tombstones of that size. The damaged file is deleted, and not set aside.

**Format version 1 has no fix if a data block is destroyed.** Take two runs with a file F whose bytes in one sector are destroyed. In run A, block B of F is its own. In run B, F had other values there, and a misdirected write has put B, a block of another file
with the same offset, size and keys, in their place. The disks are equal but for the whole-file checksum in the manifest, and that matches neither: the destroyed bytes are unknown, and some value of them gives any 64-bit checksum. Run A
requires keeping B, and run B forbids it. A wrong value is worse than a loss that the operator has accepted, so the file is discarded. Such files exist only until their rewrite after the upgrade.

An independent review found no way around that argument: the index and the file's timestamps are equal in both runs, and a backup or another replica is not always there. But it needs unknown bytes. The footer and the index follow from the blocks, so
if only they are damaged, they could be computed again, and the whole-file checksum would prove every block. That needs the index writer of version 1, and was not built.

**Cost.** The damaged file is read twice, a block at a time, while its replica serves no reads.

**Tests.** `BlockSalvageTest`, `tests/integration/test_block_salvage.py`. `PartialRebuild.ARowWhosePurgedTombstoneWasInTheLostBlockStaysDeleted` checks that the narrower filter revives nothing.
