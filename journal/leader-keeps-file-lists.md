# The leader's file lists delayed its relief

**Found by** the [scale-out of 80 machines](proof-on-positions.md) (O67). The leader's moves had relieved it after 45 s, but it stayed 140 MB, or 3.3 points, above its rack until the backup ended, at 16 times the floor.

**Cause.** The leader spools the file lists of all captures to an unlinked file. That run had 820,000 needed files, and half as many in spare captures. At 140 bytes each that is 172 MB, of which a 64th of the shard's 2 GiB stayed in memory:
139 MB. This is arithmetic on that run's figures; its disks are gone. The lists grow with the files of the whole cluster, and that run had a 1,600th of the real disk but a third of the real file count. On disks of 6.7 TB they would take 0.008%.

| Option | |
|---|---|
| Compress the lists | About 80 of the 140 bytes are ids, checksums and tokens, so 2 points would remain, and each pass of the leader would cost more CPU time. Not built |
| Let the balancer count them | It would move 3% of a node away, and back after the backup. Not built |
| **Use the resource of which they take little** | Once the file has 0.5% of the disk, the lists fill an eighth of the shard's memory before it grows further |

**Cost.** Up to an eighth of one shard's memory instead of a 64th, if the lists exceed 0.5% of the leader's disk. For 2.4 million files that takes a disk below 100 GB.

**Test.** `LargeBackupOnASmallDisk.SpoolPrefersAnEighthOfTheMemoryToOverHalfAPercentOfTheDisk` failed before.

**Tried without a gain.** In `backup_benchmark --tablets 4096 --files-per-replica 100`, the binary search of `FileIndex` has a quarter of the leader's samples. A search from an interpolated position left the backup at 17.2 and 19.2 CPU-seconds, against 17.6 to 19.0, on a busy machine.
