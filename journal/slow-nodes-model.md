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
