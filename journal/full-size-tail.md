# The tail of the full-size scale-out

**Questions that one machine cannot answer.** Is the [tail of 80 machines](proof-on-positions.md) gone, where some machines lose half of their CPU time, and a backup has 820,000 files? What is the highest write rate at which the scale-out
fails no request, when each client has a connection to every shard? Both depend on the number of machines: the slowest of 80, the leader's work for all of them, and the packets of 360 shards. So the cluster has the size of the earlier run.

The [manual](../docs/reference/scale-out.md) has the setup and the results, and [where-the-time-goes](where-the-time-goes.md#method) the method. All runs are single ones of `113f3b88`, on shared virtual machines.

**These machines were better than the earlier ones.** They lost 4% of their CPU time instead of 17%, and the worst 31% instead of 60%. So the runs isolate no change, and do not show that the tail is gone on such machines.
The [model with slow nodes](slow-nodes-model.md) is the evidence for that. Its detection of a slow node does not see the time that a hypervisor takes.

## 900,000 writes/s

Relief: 36.6 s, 1.52 times the floor of 24.1 s.

| Phase, in seconds | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| New node: process started | 0.3 | 0.7 | 1.0 | 0.4 |
| New node: answers | 2.5 | 3.7 | 5.4 | 1.7 |
| New node: first move | 2.6 | 3.4 | 4.5 | 1.1 |
| New node: filled | 34.1 | 37.6 | 38.1 | 0.5 |
| Initial node: relief | 32.1 | 35.1 | 36.6 | 1.5 |
| Initial node: moved | 359.5 | 370.1 | 379.0 | 8.9 |
| Any node: last upload | 158.5 | 187.4 | 193.0 | 5.7 |

| Requests of 63 load machines, in one's median second | Per second | p50, ms | p99, ms | Worst p99, ms | Failed |
| --- | --- | --- | --- | --- | --- |
| Before: writes | 886,073 | 48 | 106 | 1,107 | 0 |
| Before: reads | 46,638 | 39 | 96 | 1,057 | 0 |
| During: writes | 886,001 | 63 | 250 | 1,460 | 0 |
| During: reads | 46,583 | 52 | 273 | 1,493 | 0 |
| The 290 s after relief: writes | 883,119 | 29 | 81 | 1,124 | 0 |

| Limit until 90% had relief | booting | no move | link | cpu | cpu throttle | disk | peers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Initial nodes | 0% | 6% | 1% | 5% | 7% | 3% | 78% |
| New nodes | 9% | 1% | 77% | 3% | 2% | 7% | 2% |

| Mean use until then | cpu | stolen_cpu | busiest_shard | link | disk | cpu_throttle | disk_waiting_count |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Initial nodes | 0.57 | 0.03 | 0.61 | 0.42 | 0.70 | 0.12 | 0.22 |
| New nodes | 0.56 | 0.06 | 0.57 | 0.86 | 0.79 | 0.20 | 4.26 |

| Node | Relief, s | Moved, s | Moved MB | Held by the backup | CPU | Stolen | Busiest shard | Limits |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 21 | 32.6 | 359.6 | 1,645 | 0.2% | 56% | 1% | 60% | peers 31 s, no move 1 s, cpu 1 s |
| 29 | 35.1 | 354.1 | 1,521 | 0.2% | 56% | 1% | 61% | peers 32 s, no move 1 s, disk 1 s |
| 52 | 35.1 | 356.1 | 2,088 | 0.5% | 59% | 17% | 75% | cpu throttle 16 s, disk 10 s, peers 4 s |
| 1 | 35.6 | 372.4 | 1,905 | 0.1% | 57% | 9% | 68% | peers 22 s, cpu throttle 11 s, no move 2 s |
| 4 | 35.6 | 352.3 | 1,521 | 0.7% | 57% | 2% | 64% | peers 31 s, no move 2 s, link 2 s |
| 15 | 35.6 | 355.4 | 1,859 | 0.6% | 53% | 0% | 55% | peers 34 s, no move 2 s |
| 46 | 36.1 | 354.8 | 2,009 | 0.2% | 55% | 6% | 64% | peers 30 s, cpu throttle 3 s, no move 2 s |
| 33 | 36.6 | 359.5 | 1,598 | 0.5% | 57% | 1% | 61% | peers 35 s, no move 1 s, cpu 1 s |

| Target | Before | Now | |
|---|---|---|---|
| Relief of the median node: 1.25 times the floor | 1.6 | 1.33 | Missed |
| Of the last node: 2 | 16 | 1.52 | Met |
| Requests that the cluster failed: 0 | 197 | 0 | Met, but one load machine was saturated, so the run is invalid by the project's rule |
| The worst second's p99 over the worst before: 2 | 2.5 | 1.3 | Met without that machine, and 1.8 with it. It is 2.0 over the 18 s before the backup |
| Longest time until a moved tablet's space is free: 10 s | 216 | 6.5 | Met |
| P6's order | Not reported | One of 3,092 files | Violated. Its node logged that file as live, so it may have got the same id back with another move; that was not traced |

**What stands in the way of 1.25.** The new nodes' links are the limit for 77% of the seconds and are 86% used on average, with the boot. The boot of 2.6 s is 0.11 of the floor, and 0.1% at the real size. The floor also ignores the clients' requests and their replicas on those links.
The last nodes were last because they waited for their destinations; none was short of CPU time for long.

The load machine that could not send 550,300 of its requests reported no other error.

## 1.3 million writes/s

This ran on the restored cluster, after its 20 new nodes had been removed again. The six load machines that had been slowest in the first read-back were left out, and another one was saturated. These are the figures of the other 57.

| Period | Writes/s | p50, ms | p99, ms | Worst p99, ms | Failed writes; reads |
|---|---|---|---|---|---|
| The 100 s before the new nodes, with the backup's captures | 1,274,400 | 210 | 755 | 1,879 | 0; 5,128 |
| The 120 s of the scale-out | 1,260,821 | 214 | 1,174 | 4,556 | 12,023; 22,353 |

**The machines were saturated before the event.** The median node sent 36,500 packets/s, against 23,400 at 900,000 writes/s and about 40,000 that a tunnel carries. It used 77% of its cores, and its busiest shard 90% of its time.
That is 1.6 packets for each request, of which the response is one; [write-packets](write-packets.md) counts the least. The backup was `preparing` for about a minute, against 24 s.

The throttle then held the moves back for 57% of the shards' time. After about 110 s the emptiest new node was 22% full; about 20 s later, without the load, it was 63% full. The disks peaked at 91%, so they did not fill, but they got no relief either.
**A scale-out should take capacity from clients that saturate a full cluster, since only it ends the overload.** That is open. About 290 moves were also running from the start of the load, [for no reason](load-change-causes-moves.md).

The backup was abandoned. The rows of the load were read back on 56 of 58 machines, before the cluster was released. So the highest rate without a failure is between 0.9 and 1.3 million; the machine time allowed no third step.

## What else the runs found

| Find | State |
|---|---|
| The fill's restore failed at 85% with "the disk is full" | [Fixed](unfinished-files-counted-twice.md) afterwards. The fill was repeated with 1.5 GB of spare space on each file system, which was taken away before the load |
| 52 GB moved after the load had stopped, and 6 GB at its start. The rows "moved" above include the former | [Fixed](load-change-causes-moves.md) afterwards, and not run at this size again |
| One node stayed up to 20 s behind, so `wait` did not end until the load had stopped. It lost only 9% of its CPU time | Probably a cost of [skipping slow replicas](timeouts-beside-slow-nodes.md); not traced |
| With shared files, a backup's progress stayed at 0 B for a minute, in which about half of its objects were stored. It then downloaded over 7 GB of "reused" files, probably its own | Open |
| An error said that a call "timed out after -1066 ms" | Open |
| One of 20 `node decommission --detach` in a row left its node active. Its output was lost | A lead |

**Mistakes of the set-up** cost a quarter of the machine time. The first fill sent all requests to one MinIO server. MinIO's limit of requests counts for the whole cluster, so the store answered 429 throughout, which slowed the backup and the restores.
