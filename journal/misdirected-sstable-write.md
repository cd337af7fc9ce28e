# A block of another file passed its checksum (N17)

**Found by** an independent test of disk faults. It copied the first 4 KiB of one SSTable over those of another. Reads returned the other table's values, and read repair spread them.

**Cause.** A section's checksum covered its offset, but not its file.

**Fix.** The seed includes the file's id, which moves, backups and restores keep. The manifest says whether a file has such checksums, because the
footer could be misdirected too. A file of format version 1 of up to 1 MiB is compared with the manifest's checksum whenever its root is loaded.

**Larger files of version 1** stayed exposed until an operator ran `compact`, which would also have copied a misdirected block. Now the planner rewrites their runs, one at a time and after all other work, and every
compaction first verifies the whole checksum of such an input. After an upgrade that reads the data twice and writes it once, and the next backup uploads it again
(`test_files_of_version_1_are_rewritten_without_a_command`).

**Still open.** Reads of such a file before its rewrite, which waits while the disk is short of space. Verifying 256 MiB before a first read would time out reads after every restart.

**Cost.** The first read of a small file of version 1 reads all of it.

**Test.** `MisdirectedWriteTest` in `tests/sstable`.
