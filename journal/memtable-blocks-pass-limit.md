# New memtables took a disk past 98% (L16)

**Found by** a run of `test_stalled_store_at_90_percent_fails_no_write` on overloaded cores, which measured 98.03% of a 64 MiB disk.

**Cause.** A new memtable takes its first block without a limit. Admission counted that block only if the *retained* bytes were past 95%, and those omit what backups and compactions hold.
The failed run kept no counters, so this is its likely cause and not a proven one.

**Fix.** Admission counts the block once the used bytes are past 93%.

**Test.** `DiskSpace.NewMemtablesStayWithinTheLimitOfADiskThatABackupFills`.

**Cost.** One more lookup for each write on such a disk; not timed.

**Still open.** Directories and saved records grow by a few blocks without a limit, which matters only on disks of a few dozen MiB.
