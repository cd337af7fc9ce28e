# Where the time of the main job goes

**Question.** On one machine, 24 nodes share a kernel, a clock and almost no round trip. Which resource limits a scale-out from 60 to 80 separate machines with several shards each, and why are the last nodes last?

## Method

`python -m tools.demo.machines ... report-timeline` prints the tables from counters that each machine samples twice a second ([steps](../docs/reference/scale-out.md#running-it)).

| | |
|---|---|
| Size | 20 nodes join 60, with 95,000 replicas: the reference counts. The machines have 8 cores and not 16, the largest that were available in this number. Each has 6 shards and 4 GiB of data, not 6.7 TB |
| Machines | Virtual, on shared hosts. They lose a mean of 14% of their CPU time to other guests, and single ones up to 65%. Traffic goes through user-space tunnels, which take 1.5 cores and carry about 40,000 packets/s. Links are capped at 800 Mbit/s |
| Others | One etcd member, 12 MinIO servers that store in memory, and load machines of 4 cores |
| Load | The reference rate for each shard: 750,000 single-row writes/s with the Zipf exponent 0.7, and 39,000 checked reads/s. A backup of all tables, a major compaction and splits run meanwhile. The bulk of the bytes are rows of 32 KiB |
| The limit | The *floor*: the bytes that must leave the initial nodes for relief, over the new nodes' links, in the rack that gains only 6 nodes. It ignores the load's own traffic and the boot |
| Limit of a second | The first that applies: the node has not answered yet; it has no move; its link is 85% used; its CPUs or its busiest shard are, stolen time included; the CPU throttle is active on half of the shards; moves wait for the disk scheduler. Otherwise it waits for its peers |

## `ac860f4`

One run, with 20 load machines. Times count from the start of the first new node.

Relief: 278.0 s, 11.26 times the floor of 24.7 s.

| Phase, in seconds | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| New node: process started | 0.5 | 1.0 | 1.7 | 0.7 |
| New node: answers | 6.6 | 8.0 | 9.8 | 1.8 |
| New node: first move | 7.3 | 8.1 | 9.9 | 1.8 |
| New node: filled | 76.0 | 142.5 | 158.0 | 15.5 |
| Initial node: relief | 81.5 | 106.5 | 278.0 | 171.5 |
| Initial node: moved | 112.5 | 150.3 | 179.7 | 29.4 |
| Any node: last upload | 279.6 | 368.2 | 444.4 | 76.2 |

| Requests, in a client's median second | Per second | p50, ms | p99, ms | Worst p99, ms | Failed |
| --- | --- | --- | --- | --- | --- |
| Before: writes | 745,348 | 73 | 495 | 10,066 | 934,528 |
| Before: reads | 39,213 | 69 | 491 | 10,066 | 49,405 |
| During: writes | 748,960 | 156 | 923 | 10,201 | 8,937,251 |
| During: reads | 39,426 | 152 | 940 | 10,201 | 466,459 |

| Limit until 90% had relief | booting | no move | link | cpu | cpu throttle | disk | peers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Initial nodes | 0% | 6% | 0% | 13% | 31% | 2% | 47% |
| New nodes | 6% | 1% | 9% | 4% | 65% | 6% | 8% |

| Mean use until then | cpu | stolen_cpu | busiest_shard | link | disk | cpu_throttle | disk_waiting_count |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Initial nodes | 0.54 | 0.14 | 0.71 | 0.25 | 0.82 | 0.50 | 2.15 |
| New nodes | 0.49 | 0.18 | 0.62 | 0.35 | 0.79 | 0.80 | 193.35 |

The first row is the median node, and the others are the last tenth.

| Node | Relief, s | Moved, s | Moved MB | Held by the backup | CPU | Stolen | Busiest shard | Limits |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 29 | 81.5 | 90.9 | 971 | 0.0% | 49% | 21% | 63% | cpu throttle 47 s, peers 22 s, disk 7 s |
| 22 | 106.5 | 150.9 | 975 | 0.0% | 56% | 7% | 69% | peers 52 s, cpu throttle 48 s, no move 6 s |
| 50 | 115.5 | 125.8 | 990 | 0.1% | 40% | 41% | 66% | cpu 64 s, cpu throttle 32 s, peers 12 s |
| 46 | 131.0 | 151.3 | 980 | 0.9% | 42% | 42% | 74% | cpu 64 s, cpu throttle 61 s, no move 6 s |
| 20 | 134.0 | 150.3 | 1,008 | 0.9% | 50% | 32% | 77% | cpu 68 s, cpu throttle 60 s, no move 6 s |
| 10 | 135.5 | 154.1 | 994 | 1.4% | 41% | 48% | 76% | cpu 115 s, cpu throttle 14 s, no move 7 s |
| 34 | 139.5 | 139.1 | 984 | 0.0% | 58% | 13% | 87% | cpu 87 s, peers 28 s, cpu throttle 19 s |
| 55 | 278.0 | 179.7 | 959 | 12.2% | 24% | 65% | 64% | cpu 224 s, no move 39 s, cpu throttle 15 s |


**The run is invalid by the project's rules:** 10.9 of 317 million requests failed. Seven load machines were saturated and never sent 10.1 million of those. The other 13 had 9 to 35 failures each, at the slowest
nodes. No read was stale, and none of the 320 million rows that were read back was missing. That is all of `positions`, and the archive's rows of 10 clients. The load ended after 265 s. The backup was at 98% when the machines were released, and was not restored.

| Where the time went | Cause | Change |
|---|---|---|
| 7 s before the first move | 20 nodes fetch 32,000 records at once. At the real size this is 0.2% of the floor | None |
| The median node took 3.3 times the floor, at 35% link use | **Coordination.** The CPU throttle was at its floor, because the network's own latency was above its fixed threshold. Moves waited 7 to 36 s for their last round | [The threshold follows the latency at the floor](background-backoff.md#a-latency-that-the-throttle-cannot-cure) |
| 193 requests of each new node waited for the disk scheduler | It took stolen CPU time for a saturated disk. On node 55 flushes waited too, and writes timed out | [Disk scheduler](disk-scheduler.md) |
| The tail of 171 s | **A slower machine.** Node 55 lost 65% of its CPU time, and kept 12% of its disk in files that only the backup held. Its peers could not copy them, because it gave them its listening address, 0.0.0.0 | The advertised address is sent |
| Node 34 | **More work.** It was the leader, whose first shard used 60% of a core where the others used 37% | None |
| A p50 of 73 ms before the event | **Packets.** A node sent 3.2 for each write, which saturated its tunnel | [Write batching](write-batching.md) |
| The backup was `preparing` for 110 s, and ended last on the two slowest machines | Each round of captures waits for the slowest shard, and nobody repeats a slow node's uploads | A slow node's captures are replaced by spare ones |
| Clients took up to 40 s to start | The load generator asked for the token ring on every connection | It no longer does |

Before the fill, 20 clients without a rate limit reached about 0.9 million writes/s, but were saturated themselves and started up to 30 s apart. The fill without a rate limit left node 55 19 points
behind the others; it caught up at about 10 MB/s, and 0.25% of the large writes timed out.

## 12 to 15 machines

The same ratios, with 7 load machines. One run of each commit on the same machines, the newer first; no row was read back. `7ed310d` has the changes above to the throttle, the disk scheduler, the address and the write batches.

| | `ac860f4` | `7ed310d` |
|---|---|---|
| Relief, over the floor of 24.7 s | 1.51 | 1.42 |
| The initial nodes had moved 95% of their bytes: half; last, s | 31.5; 51.3 | 31.5; 36.6 |
| Seconds in which a new node's link was the limit | 77% | 82% |
| Requests of a new node that waited for the disk scheduler | 86 | 3 |
| Packets that a node sent each second, before the event | 40,700 | 22,000 |
| Write p99 before; during, ms | 35; 54 | 48; 80 |
| Stolen CPU time of the initial nodes | 6% | 11% |
| Failed requests | 0 of 18 million | 0 of 28 million |

At this size the steady latency is below 50 ms, so the old throttle stayed mostly inactive. The small cluster does not show the large one's problem.

## `e0bed7f`

One run of the full size, with 32 load machines and the same load. It adds the paced link, the replacement of a slow node's captures and the restore by adoption to the changes above.
**The machines were others, and lost 7% of their CPU time instead of 14%,** and the clients were not saturated. So the two runs do not isolate any change.

Relief: 82.6 s, 3.39 times the floor of 24.4 s.

| Phase, in seconds | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| New node: process started | 0.2 | 0.3 | 0.5 | 0.2 |
| New node: answers | 3.4 | 4.5 | 6.1 | 1.6 |
| New node: first move | 3.9 | 5.2 | 5.2 | 0.0 |
| New node: filled | 36.1 | 50.6 | 52.6 | 2.0 |
| Initial node: relief | 46.6 | 52.1 | 82.6 | 30.5 |
| Initial node: moved | 52.3 | 57.0 | 162.5 | 105.5 |
| Any node: last upload | 205.6 | 218.8 | 249.5 | 30.7 |

| Requests, in a client's median second | Per second | p50, ms | p99, ms | Worst p99, ms | Failed |
| --- | --- | --- | --- | --- | --- |
| Before: writes | 750,838 | 28 | 96 | 705 | 0 |
| Before: reads | 39,562 | 23 | 81 | 705 | 0 |
| During: writes | 750,906 | 32 | 164 | 533 | 0 |
| During: reads | 39,498 | 26 | 145 | 524 | 0 |

| Limit until 90% had relief | booting | no move | link | cpu | cpu throttle | disk | peers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Initial nodes | 0% | 10% | 0% | 6% | 17% | 0% | 66% |
| New nodes | 7% | 9% | 52% | 9% | 16% | 4% | 4% |

| Mean use until then | cpu | stolen_cpu | busiest_shard | link | disk | cpu_throttle | disk_waiting_count |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Initial nodes | 0.55 | 0.07 | 0.67 | 0.35 | 0.80 | 0.25 | 0.08 |
| New nodes | 0.54 | 0.08 | 0.66 | 0.69 | 0.80 | 0.52 | 67.16 |

| Node | Relief, s | Moved, s | Moved MB | Held by the backup | CPU | Stolen | Busiest shard | Limits |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 48 | 46.6 | 57.2 | 862 | 0.9% | 55% | 3% | 66% | peers 39 s, cpu throttle 5 s, no move 3 s |
| 27 | 52.1 | 57.0 | 868 | 0.3% | 62% | 9% | 79% | cpu throttle 24 s, peers 16 s, cpu 9 s |
| 59 | 52.1 | 54.3 | 973 | 0.4% | 52% | 2% | 56% | peers 49 s, no move 3 s |
| 32 | 52.6 | 46.9 | 976 | 2.4% | 58% | 8% | 78% | cpu throttle 23 s, peers 22 s, cpu 5 s |
| 45 | 53.1 | 54.9 | 840 | 0.7% | 54% | 1% | 58% | peers 50 s, no move 3 s |
| 17 | 54.6 | 60.4 | 944 | 0.1% | 57% | 13% | 75% | cpu throttle 31 s, peers 20 s, no move 3 s |
| 16 | 73.6 | 47.5 | 957 | 15.5% | 44% | 40% | 80% | cpu 39 s, no move 23 s, cpu throttle 11 s |
| 9 | 82.6 | 59.5 | 862 | 7.8% | 47% | 37% | 81% | cpu 52 s, no move 11 s, cpu throttle 10 s |

After 140 s the upload limit was raised from 10 to 40 MB/s and one initial node lost power; it served again 10 s later. Of 191 million requests, 2,789 failed, from then on. Every client's first failure was a reset
connection to that node. No read was stale, none of 248 million rows was missing, and none of 963,581 expired rows was returned. The longest wait of a move for a compaction was 3.3 s. P5 and P6 were not measured.

The backup of 136 GiB completed. It was restored onto 20 nodes in 268 s, and all 71,238,731 rows that were acknowledged before it were read back. The floor of that is 110 s. For 210 s the links were capped, and it reached
about three quarters: its downloads are not paced, so they delayed heartbeats, and the leader changed at least three times. After one change, only the new leader's node was importing. It ended without the caps.

On the empty cluster, with uncapped links, 32 clients reached 2.11 million writes/s, with a p99 of 151 to 239 ms and no failure.

## What stands in the way

The median node now has relief at 1.9 times the floor, and the last at 3.4.

| Seconds | What limits it | Evidence | Next step |
|---|---|---|---|
| 0 to 4 | The boot and the first plan | 7% + 9% of the new nodes' time | Irrelevant at the real size |
| 4 to 30 | **The link** | The median new node receives 94 to 99 MB/s, of which about 80 are moves. The floor leaves out the load's traffic | None |
| 30 to 52 | The rack with 6 new nodes, slower new nodes, and the CPU throttle | New nodes are throttled for 52% of their shards' time, and the median one receives 67, then 34 MB/s | As a node fills, its latency rises for good, and the threshold follows only after 2 s at the floor. Stop the throttle on a shard that has idle time |
| 52 to 83 | **Two slower machines,** which lose 37 and 40% of their CPU time | Their moves had ended at 48 and 60 s, but 15.5% and 7.8% of their disks were files that only the backup held | They must still send those files somewhere. Take them from the tablet's spare capture at once |

The p99 is 1.7 times that before the event, which already includes the start of the backup, against a target of 1.5.
