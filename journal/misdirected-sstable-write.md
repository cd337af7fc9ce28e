# A block of another file passed its checksum (N17)

**Found by** an independent test of disk faults. It copied the first 4 KiB of one SSTable over those of another. Reads returned the other table's values, and read repair spread them.

**Cause.** A section's checksum covered its offset, but not its file.

**Fix.** The seed includes the file's id, which moves, backups and restores keep. The manifest says whether a file has such checksums, because the
footer could be misdirected too. A file of format version 1 of up to 1 MiB is compared with the manifest's checksum whenever its root is loaded.

**Still open.** Larger files of version 1, and small ones that are damaged while their root is cached, stay exposed until compaction rewrites them. Verifying 256 MiB
before a first read would time out reads after every restart.

**Cost.** The first read of a small file of version 1 reads all of it.

**Test.** `MisdirectedWriteTest` in `tests/sstable`.
