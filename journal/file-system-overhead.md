# Blocks that the disk budget did not count

**Problem.** One fault run of 90 s in about twenty ended with `disk_bound`: ext4 showed a node of 64 MiB as 98.13% full. The allocator stops at 97.95%,
but it counted only the sizes of files, rounded up to blocks. A scan of the nodes of another run found the rest:

| Node | Files | Directories | Extent trees |
|---|---|---|---|
| Just added | 507 | 64 KiB | 4 KiB |
| Filled to 90% and compacted there | 468 | 148 KiB | 820 KiB |

That is up to 1.5% of the capacity. On a nearly full ext4 the free space is fragmented, and a file of more than four extents needs a block for its tree.
With large files the share is negligible, and the simulated disk has neither kind of block, so no other test saw it.

| Option | Verdict |
|---|---|
| Lower the limits | The overhead depends on the number of files, so no margin is right for both small and large disks |
| Charge one more block for every file | Wastes 3% of a small disk whose files are contiguous |
| Take the difference from `statvfs` | Other programs may use the file system |
| Charge `st_blocks` | XFS includes speculative preallocation, which it frees later, so the charge would stay too high |
| Charge `st_blocks` up to the largest possible extent tree | Chosen. An SSTable's `statx` was already made. The directories, logs and manifests are measured every 5 s |

The blocks are charged once they exist, and are not reserved. So the files that are being written can each be one block ahead of the budget.
