# An accepted loss discarded intact blocks (K24)

**Found by** a review of [partial-rebuild.md](partial-rebuild.md). At RF 1, one flipped bit and `tablet accept-data-loss` cost the whole SSTable. If the file had old tombstones, it
also cost the older rows of all its tokens in other files.

**Cause.** The unit of damage was the file.

**Fix.** After an acceptance, the replica checks each block of its damaged files and merges the intact ones. A file that has become readable again loses nothing.
The filter for lost tombstones covers only the tokens from the last intact block before a gap to the first after it.
If only the footer is damaged, the root is found by trying each size up to 128 KiB against its checksum. The same search for every block would hash about 500 MB for each 32 KiB.

**Still open.** A file with a damaged root, or of format version 1, is lost whole, and a damaged leaf loses its up to 128 blocks. Blocks have no length field, so they cannot be found without the
index. The damaged file is still deleted, and not set aside.

**Cost.** The damaged file is read twice, a block at a time, while its replica serves no reads.

**Tests.** `tests/integration/test_block_salvage.py`. `PartialRebuild.ARowWhosePurgedTombstoneWasInTheLostBlockStaysDeleted` checks that the narrower filter revives nothing.
