# A block of another file passed its checksum (N17)

**Found by** an independent test of disk faults. It copied the first 4 KiB of one SSTable over those of another. Reads returned the other table's values, and read repair spread them.

**Cause.** A section's checksum covered its offset, but not its file.

**Fix.** The seed includes the file's id, which moves, backups and restores keep. The manifest says whether a file has such checksums, because the
footer could be misdirected too. A file of format version 1 of up to 1 MiB is compared with the manifest's checksum whenever its root is loaded.

**Larger files of version 1** stayed exposed until an operator ran `compact`, which would also have copied a misdirected block. Now the planner rewrites their runs, one at a time and after all other work, and every
compaction first verifies the whole checksum of such an input. After an upgrade that reads the data twice and writes it once, and the next backup uploads it again
(`test_files_of_version_1_are_rewritten_without_a_command`).

**Reads before the rewrite** now verify the file first, once for each start of the process; concurrent reads share that pass, and it goes on when they time out. This was first rejected because it can time out reads after an upgrade. That
cost is real, but ends with the rewrite, and the alternative is a wrong answer. Comparing a block with its index entry and the file's timestamps would be free, but passes a block with the same keys.

**Limit.** Sections of version 2 never pass for those of version 1. So after the verification, only the copy of another file of version 1, by a move or a rebuild, can be misdirected into this one unnoticed, until the next start or the rewrite.

**Cost.** The first read of a file of version 1 reads all of it, up to 256 MiB. That was not timed on a large node.

**Tests.** `MisdirectedWriteTest` in `tests/sstable`, and `Version1File`.
