# The long tail of a scale-out, on one machine

**Problem.** On [80 machines](proof-on-positions.md), five of the last six nodes to get relief had lost half of their CPU time or more (O63 to O65). No variant of the scale model had such a node for a whole event.

**The variant.** `slow-nodes` has the links, the tablets and the files of that run for each shard, and fits 8 CPUs: 3 nodes join 6 of two shards, during a backup to MinIO. A CPU quota leaves the leader a twelfth of its share,
which is 4% of a core for each shard, and the next node half.

| Attempt | Why it was dropped |
|---|---|
| Private disks, and half of the reference load | The devices and MinIO left etcd too little of the clients' two CPUs, and its requests timed out for a minute. Each node now has a tmpfs |
| The default target size of a tablet | The restored tablets split, and files had 60 KB |
| Slow from the start of the backup | With such a leader the backup was still `preparing` after 120 s. A node without captures holds no files either, so the quota begins after them |
| The restored files as they are | A restore gives all replicas the same file ids, so a destination can adopt the source's pins whichever replica it has copied. A cluster that has written its rows has no such luck. The variant compacts them first |

The run on 80 machines had shared ids too. In the model, 6,409 of 12,597 such files were uploaded two or three times, since all holders upload in token order.

**Where the time went** at `b12bf5ae`, in one run with shared ids. The floor was 18.2 s. The other five nodes were near their final level after 24 to 36 s, and the slowest one was still at 76% after 139 s.

| On the slowest node | Seconds | Cause |
|---|---|---|
| Until the first moves began | 3.9 | It stayed the leader, [by a wrong measure](slow-leader-stays.md) |
| From the start of a move to its commit | 12 to 35 | It [sent files, and then compared rows](moves-from-slow-cpu.md) |
| From the commit to the end of the cleanup | 3 to 86 | [Four deletions for each turn on its core](deletions-on-slow-cpu.md) |
| Until the files that the backup held were free | Up to 140 | It had to [upload them, or wait for a listing and an exchange](backup-mirrors.md) |

## Results

Each row is a single run, and adds to the one above. The machine had other work, and from the second row on the binaries also have unrelated changes. So these show the direction, and not each change's own gain.

| Changes | File ids | Relief over the floor | Longest time until moved files were free, s |
|---|---|---|---|
| `b12bf5ae` | Shared | None after 7.6 | 140 |
| Mirrors, deletions, the leader, fewer visits of pins, one page for a small comparison | Shared | About 1.9 | 6.2 |
| The same, with a remembered limit of the source that was later removed | Distinct | 4.86 | 16 |
| No files from a voter that is short of CPU time | Distinct | 3.34; 2.78 | 30; 21 |
| The comparison in the foreground, and the release in the class `flush` | Distinct | 1.61 | 17 |

No request failed in the runs that reported it, which are all but the second. The run with 2.78 read back every row, of the cluster and of the restored backup. In the last run, the last node was a healthy one that waited for its destination's link.

`backup-slow-source --disk memory --nodes 6 --added-nodes 1 --shard-mib 1024 --load-fraction 0.5` ran alternately, with every row read back and the backup restored. The floor is 7.2 s.

| | `b12bf5ae` | With all of the above |
|---|---|---|
| Relief over the floor | 2.05, 1.95, 2.03 | 1.29, 1.37, 1.36 |
| Bytes on the new link over those of the floor | 1.50, 1.52, 1.64 | 1.10, 1.11, 1.11 |
| Longest time until moved files were free, s | 10.5, 6.4, 7.3 | 1.6, 4.2, 1.7 |
| Write p99 of the median second, ms | 58, 53, 67 | 54, 52, 55 |

Those replicas had equal digests. With replicas that differ throughout and no repair, a mirror still fetches a whole capture.

## What stands in the way

- On the slowest node, most moved files were free within 7 s, but those of one tablet took 17 s. The likely cause, a mirror that needed [a file that was uploaded and deleted](backup-mirrors.md), is fixed, but that was not measured.
- That node freed a file up to 5.1 s after its upload, against a limit of 5 s, also with [the faster release](release-behind-uploads.md). The measure includes gaps of up to 3 s in the model's own listing of the disks. At most two other uploads ended first.
- A split still waits for the split compaction of every replica, and a tablet moves one replica at a time. So a slow node delays the splits of its tablets, and their other moves by the 3 to 9 s of its own.
- The foreground comparison shares its permits with read repairs at that node. With all CPUs saturated by other work, a run had no relief and failed many requests; it had no control.
