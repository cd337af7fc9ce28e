# Unfinished files counted twice

Found by the full-size scale-out's fill. A restore that would have ended at 85.5% failed on a node whose file system had exactly its capacity of 4 GiB: its limit for restores was 518 MB too low.

**Cause.** The limits shrink with the file system: the effective capacity was the charged bytes plus the available ones. A file is charged when it is complete, and a restored or moved file only with the last file of its tablet.
Until then its bytes were missing from the available ones and also reserved, as if another program had them. That node had about 800 MB in flight. Moves and client writes were refused early in the same way.
The tests and the scale model have file systems with some spare space, which hid it. A file that was deleted between the measurement and its use had the same effect, for a second.

**Fix.** The budget counts the blocks of unfinished files, and takes the greater of its own bytes before and after the measurement.

**Not changed.** A restore still fails after a node has refused imports for 20 s without completing one. An import in flight holds no more than it will keep, so with a right limit the imports cannot cause that among themselves.

**Reproduction.** Three nodes restored 85% of 256 MiB onto ext4 file systems with exactly that much free, at 5 MB/s. `disk_writable_bytes` was 0 for 40 s, and 29 MB afterwards. With the fix it stays at 29 MB.
That restore did not fail, because all its imports had their space before the limit fell.

**Tests.** `DiskSpace.UnfinishedFilesCountOnceOnAFileSystemOfTheCapacitysSize`, `DiskBudget.ADeletionDuringTheMeasurementOfTheAvailableSpaceLowersNoLimit`.
