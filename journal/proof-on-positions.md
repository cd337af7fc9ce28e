# The reference scale-out on `positions` rows

**Questions that one machine cannot answer.** Do the relief and the latency of the scale model hold with separate disks, separate networks and several shards, when the disks hold small rows in 90 time windows?
Do 60 nodes carry 2 million writes/s through a scale-out, with a power loss and a slow disk? Does a node of 60 sustain what a node of 3 does?

The [manual](../docs/reference/scale-out.md) has the setup; this run had 38 load machines, the faster half of 76, and nodes that lost a mean of 17% of their CPU time. All runs are single ones, on shared virtual machines.

## The fill

Inserting 8.8 billion rows would take over an hour at the peak rate. So `position_backup` writes them as a backup, in about 13 minutes on one machine while no other is running, and the cluster restores it in 2 to 3 minutes.
Each load machine generates the state of a part of the vehicles, and checks those rows. With a thousandth of the bytes, the counts of both tablets and files cannot be the real ones. We kept the 90 windows and 60 replicas for each shard, so a file has 200 KB.

| Mistake | Effect |
|---|---|
| The target tablet size came from the disk capacity | The restore split every tablet, and files had 65 KB |
| The target size was 4 GiB | The halves of each split merged again after a minute |
| All uploads of the generator went to one MinIO server | 55 MB/s |
| The read-back had no retries | Slow machines refused 0.2 to 0.3% of its reads |

## 9 to 12 machines

| | `d48888e` | `8ee85a9` |
|---|---|---|
| Writes/s; size of a file | 198,000; 65 KB | 137,000; 230 KB |
| Relief over the floor | 2.40 | 1.36 |
| Seconds in which a new node's link was the limit; its CPU | 16%; 69% | 85%; 1% |
| Write p99 before; during, ms | 2,349; 3,456 | 73; 116 |
| Failed requests | 320,822 of 47 million | 0 of 26 million |

The rate, the files and the machines all differ, so this isolates no change. The first run showed two faults:

- **Reads of tablets that had just moved timed out for 15 s.** By the code, a read loaded the index roots of its 90 files one after another, and 64 such reads took all permits of the shard. They are now loaded concurrently, by at most 32 for each shard.
- **One coordinator, which lost half of its CPU time, refused writes while its shards had idle time.** Its concurrency limit [took that for saturation](fair-admission.md).

## 60 to 80 machines at 2 million writes/s

On empty tables, 60 nodes took about 1.9 million writes/s of the 2 million that 48 load machines offered; the slowest of those were saturated. With 76 load machines and the rows, the p50 was 600 ms before any background work.
The nodes then sent 40,000 packets/s, the limit of their tunnels, while most shards were 70 to 80% busy. A routed client has a connection to each of the 360 shards, so nearly every request and response is a packet of its own.

The backup was `preparing` for over a minute, and the load added 5 points meanwhile. After 115 s of the scale-out the new nodes had 26% or more, and seven old ones were at 97%, where some dropped the backup's pins.
Of 528 million requests, 20.3 million failed, 3.7 million of them unsent. About 45 s after the load was stopped the nodes were level, and the backup completed, with 13 replicas captured again. It was not restored.
All 484 million acknowledged rows of the load were read back, and 8.53 billion of the fill; 0.2% of those reads failed, and one load machine did not finish.

## 60 to 80 machines at 900,000 writes/s

That rate is a guess below the limit of the tunnels, and not the result of a search.

Relief: 394.4 s, 16.31 times the floor of 24.2 s.

| Phase, in seconds | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| New node: process started | 0.4 | 1.0 | 1.6 | 0.6 |
| New node: answers | 3.5 | 4.9 | 5.6 | 0.7 |
| New node: first move | 3.4 | 5.4 | 5.4 | 0.1 |
| New node: filled | 39.9 | 56.4 | 59.4 | 3.0 |
| Initial node: relief | 38.4 | 58.9 | 394.4 | 335.5 |
| Initial node: moved | 64.4 | 294.2 | 296.2 | 2.0 |
| Any node: last upload | 205.3 | 245.5 | 316.2 | 70.7 |

| Requests, in a client's median second | Per second | p50, ms | p99, ms | Worst p99, ms | Failed |
| --- | --- | --- | --- | --- | --- |
| Before: writes | 900,043 | 47 | 289 | 2,349 | 0 |
| Before: reads | 47,417 | 37 | 258 | 2,282 | 0 |
| During: writes | 896,968 | 48 | 470 | 5,704 | 140 |
| During: reads | 47,204 | 39 | 411 | 5,838 | 57 |

| Limit until 90% had relief | booting | no move | link | cpu | cpu throttle | disk | peers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Initial nodes | 0% | 25% | 1% | 20% | 28% | 0% | 27% |
| New nodes | 7% | 4% | 33% | 14% | 28% | 5% | 11% |

| Mean use until then | cpu | stolen_cpu | busiest_shard | link | disk | cpu_throttle | disk_waiting_count |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Initial nodes | 0.54 | 0.17 | 0.70 | 0.33 | 0.78 | 0.51 | 0.02 |
| New nodes | 0.50 | 0.19 | 0.65 | 0.58 | 0.83 | 0.62 | 5.02 |

| Node | Relief, s | Moved, s | Moved MB | Held by the backup | CPU | Stolen | Busiest shard | Limits |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 47 | 38.9 | 54.5 | 981 | 0.2% | 47% | 35% | 77% | cpu 19 s, cpu throttle 14 s, no move 3 s |
| 68 | 58.9 | 65.5 | 981 | 2.6% | 61% | 24% | 88% | cpu 49 s, cpu throttle 5 s, no move 4 s |
| 63 | 59.4 | 292.6 | 912 | 0.6% | 43% | 39% | 72% | cpu 24 s, cpu throttle 20 s, peers 12 s |
| 41 | 77.9 | 94.0 | 1,008 | 8.7% | 74% | 16% | 92% | cpu 74 s, no move 4 s |
| 42 | 79.4 | 125.4 | 904 | 5.1% | 35% | 51% | 71% | cpu 54 s, cpu throttle 22 s, no move 3 s |
| 49 | 115.4 | 163.7 | 1,045 | 11.6% | 30% | 56% | 67% | cpu 74 s, no move 32 s, cpu throttle 9 s |
| 29 | 212.4 | 227.7 | 1,003 | 6.5% | 30% | 60% | 67% | cpu 120 s, no move 90 s, cpu throttle 2 s |
| 70 | 394.4 | 123.2 | 995 | 0.1% | 50% | 6% | 80% | no move 357 s, cpu 35 s, peers 2 s |

## What stands in the way

| Nodes | Relief, s | Cause | Next step |
|---|---|---|---|
| The median | 38 | The boot takes 3.5 s. New nodes lose 19% of their CPU time, and are throttled for 62% of their shards' time | Fewer packets for each write |
| Five of the last six | 59 to 212 | Their CPUs are saturated, and three lose over half of their time. They keep moved files for up to 216 s, and 13 splits waited for one of them until the load ended | Give deletions and the handover of pins a floor that the CPU throttle cannot lower |
| The leader | 394 | Its moves had relieved it after 45 s, but it stayed 3.3 points, or 140 MB, above its rack until the backup ended. No pinned file explains that. It may be the lists of the backup's 820,000 files, which would not matter on a real disk; this was not examined | Find out what it is |

The 197 failures were timeouts between 30 and 260 s after the start, so after the power loss had ended. The first failure of nearly every load machine names a replica on a new node or on one of the slow ones.
The likely cause is a tablet with two such replicas; that was not traced.

A node of 60 reaches 27% of a node of 3. On three nodes, writes share packets and log syncs, and the cores are the limit. On 60, the tunnels are. One connection for each pair of nodes was not built.

## The figures of that run

The manual had these for `e524a8d`, until [the next run](full-size-tail.md).

| Figure | Measured | Limit | Target |
|---|---|---|---|
| P1: missing rows of the load | 0 of 311,646,343 | 0 | |
| P1: missing rows of the fill | 0 of 8.63 billion. The reads of another 0.3% were refused or timed out | 0 | |
| P2: stale reads | 0 of 16,402,829 | 0 | |
| P3: node aborts | 0 | 0 | |
| P4: longest wait on a compaction | 0.61 s | 60 s | 0.25 s: missed |
| P5: longest time from a move's commit until its space is free | 216 s | 300 s | 2 s: missed |
| P6: the same from the end of a held file's upload | 3.2 s | | 1 s: missed |
| Failed requests | **197** of 330 million | 0: violated | |
| Restored rows missing | 0 of 8,663,206,128 | 0 | |
| Expired rows returned | 0 of 999,100 | 0 | |
| Disk use when the backup starts; peak | 87%; 92% | 98% | |
| Moves; splits | 5,454; 380 | | |
| Time to relief, and times the floor of 24.2 s | 394 s, 16 | | 1.25: missed |
| The same for half of the nodes; for 90%; for all but the leader | 1.6; 2.4; 8.8 | | |
| Write p99 of a load machine's median second, before; during | 289; 470 ms | | 2 times: met |
| The same for the worst second of any | 2.3; 5.7 s | | 2 times: missed |
| Read p99 of the median second | 258; 411 ms | | 2 times: met |
| Peak memory of a node | 3,688 MiB | | |
| Restore of 203 GiB onto 80 nodes, without capped links | 152 s | | |

The leader stayed 3.3 points above its level until the backup ended. The next three nodes lost 51 to 60% of their CPU time. The load ran for the first 285 s of the scale-out.

With 9 and then 12 nodes at 137,000 writes/s and the same faults, no request failed and relief took 1.36 times the floor (commit `8ee85a9`, without a read-back).

### Higher write rates

| Run | Result |
|---|---|
| Peak of 60 empty nodes, with 48 load machines, for 20 s | 2.3 million writes/s, or 39,000 for each node, without a failure |
| Peak of 3 empty nodes, three runs of 20 s | 143,000 (143,000-159,000) for each node. A node of 60 reaches 27% of that, against a target of 70% |
| The scale-out at 2 million writes/s, with 76 load machines | The tunnels were saturated before it began. 3.8% of the requests failed, and disks reached 97%. The moves and the backup ended after the load was stopped. No read was stale, and none of 484 million acknowledged rows was missing |
