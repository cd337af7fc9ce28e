# Performance figures of earlier commits

The [manual](../docs/reference/performance.md) had collected the figures of ten commits, half of them from before the request queue. It now has one current set, and these are the
tables that it replaced, unchanged. "Current" in them means the commit that each names. Unless they say otherwise, they are of the scale model on a 32-core AMD EPYC virtual machine.

## Adding nodes

Six nodes join 18 whose disks of 2 GiB are 88% full. Each link carries 625 Mbit/s, clients send 37,500 writes/s, and tablets split and compact throughout.
The clock stops at *relief*, when no old disk is over 3 percentage points above its final level. The *floor* is the time that the new nodes' links need for those bytes.

Each node has a [private disk](../docs/testing/bench.md#disks) of the profile `nvme`. Commit `5fd2969` ran alternately with the previous release, `f53864a`, three times each.
In the first run of each, no request failed and every row was read back. The other four ended with an error after their measurement, and confirm neither.

| Figure | `5fd2969` | `f53864a` | Target |
|---|---|---|---|
| Seconds | 17.9 (17.7-18.1) | 17.9 (17.6-19.3) | |
| Time over the floor | **1.14** (1.13-1.15) | 1.14 (1.12-1.24) | 1.10: **missed** |
| Steady write p99, ms | 3.2 (3.1-6.4) | 2.8 (2.8-2.9) | |
| Write p99 of the median second, over the steady one | **2.0** (1.9-2.3) | 2.5 (2.3-2.8) | 1.5: **missed** |
| Of the worst second, over the worst steady one | 4.3 (3.2-14.5) | 5.4 (3.7-7.0) | 1.5: **missed** |
| Read p99 of the median second, over the steady one | 2.0 (2.0-2.3) | 2.6 (2.4-3.1) | 1.5: **missed** |
| Of the worst second, over the worst steady one | 4.3 (3.3-13.4) | 4.6 (3.7-7.4) | 1.5: **missed** |

These variants are single runs of `b976fda` with `--shard-mib 1024 --no-verify`, on a contended host. No request failed. The start of the nodes weighs twice as much at this size.

| Variant | Time over the floor | Target | Write p99 over the steady one: median second; worst. The target is 1.5 |
|---|---|---|---|
| `relief --disk nvme` | 1.23 | 1.10: **missed** | 1.2; 3.0, over a steady p99 of 10 ms |
| `relief --disk cloud` | 1.24 | 1.10: **missed** | 2.3; 4.2 |
| `backup --disk nvme` | 1.34 | 1.10: **missed** | 5.0; 11.7 |
| `slow-source --disk nvme` | 1.23 | 1.25 | 2.0; 3.2 |
| `backup-slow-source --disk nvme` | **4.42** | 1.25: **missed** | 2.6; 5.4 |

The runs with a backup predate the release of files that a slow node holds only for it. A scale-out at 65% of the peak with a faulty node has no current measurement.
The [journal](relief-timeline.md) shows where the time goes.

## Splits and compactions

These are single runs of `split compaction repair repair-difference --schema positions untuned --rows N` at commit `e2941561`. Eight cases ran at once, on 4 CPUs each, so all CPUs were busy; a case that runs alone is faster.
Every row was read back. The figures are MB/s for each core. The untuned schema has text, a map and overwrites.

| Operation | `positions`, 20 million rows | 2 million | Untuned, 2 million | 200,000 | Target on `positions` | `f53864a`, 20 million, in an earlier run |
|---|---|---|---|---|---|---|
| Split | **101** | 86 | 43 | 109 | 400: **missed** | 25 (15-27) |
| Major compaction | **61** | 57 | 18 | 54 | 100: **missed** | 14 (9-14) |
| Repair of equal replicas | 13,100 | **1,110** | 39 | 82 | 1,400: **missed** at the smaller size | 14 |
| Repair of one row in a million, with a boot and a catch-up | 429 | **98** | 11 | 18 | 140: **missed** at the smaller size | |

With 20 million rows a file has about 220 KB, so the cost of each file dominates a split. The journal has the causes for [splits and compactions](block-copies.md) and for [repairs](repair-digests.md).

## Aggregates

`average` runs `SELECT avg(speed)` once on three nodes on tmpfs, and checks it against the rows. These are millions of rows for each CPU second of all nodes, from the same runs.

| `positions`, 20 million rows | 2 million | Untuned, 2 million | 200,000 | Target on `positions` |
|---|---|---|---|---|
| **39** | 22 | 1.0 | 1.8 | 100: **missed** |

With 1, 2 and 4 shards on each node, the 20 million rows took 0.29, 0.22 and 0.20 s, and a CPU second covered 33, 31 and 25 million. That is not linear in the cores, which **misses** the target; larger tables were not measured.
Neither was the latency of other clients beside a [scan](../docs/internals/scans.md).

## Full and dense nodes

These are single runs of the same commit. No request failed.

| Figure | Arguments | Measured | Target |
|---|---|---|---|
| Write amplification of `positions` at a peak of 89.8%; of 95.3% | `amplification-90 amplification-96` | 3.4; 3.4 | 5 |
| Of the untuned schema at 89.4%; at 94.7% | `--schema untuned` | 4.9; 5.0 | 5 |
| The same at 95.6%, on a busy machine with an earlier commit | | **5.5** | 5: **missed** |
| Relief on small rows over the floor, without a read-back | `small-rows --nodes 3 --added-nodes 1` | **1.13** | 1.10: **missed** |
| The same at the dense ratios, with files of 100 KB | `dense`, also `--shard-mib 2048` | **5.6** | 1.25: **missed** |

`python -m tools.bench.many_files` runs one node with 32 shards, 8,193 replicas and 679,693 small files on tmpfs. It served 2.6 s after a start (target: 10), with 36 MB of metadata for each TB (target: 100; projected from the number of files).
A shard computed for over 2 ms without a pause once in 10 idle seconds, and seven times in 10 s of 20,000 requests/s, for up to 4.1 ms. During the restore that filled it, that was up to 33 ms. These **miss** the target of 2 ms.

## Competing clients

A live client runs at 30% of its peak, while another offers five times its own for 10 s (`backfill scan --disk nvme --nodes 3 --seconds 10 --shard-mib 4096`). These runs are of
commit `202851d`, with four cases at once on 8 CPUs each. Every row was read back. The [journal](fair-admission.md) says where the capacity goes.

| Figure | Beside a backfill | Beside scans | Target |
|---|---|---|---|
| Failed requests of the live client | 0 | 0 | 0 |
| Its write p99 in the median second, over the steady one | **3.1** (2.7-3.8) | **2.9** (2.8-3.1) | 2: **missed** |
| Its read p99, likewise | **3.9** (3.6-4.1) | **3.4** (2.8-3.9) | 2: **missed** |
| Its write p99 in the worst second, over the worst steady one | **26** (24-31) | **18** (13-18) | 2: **missed** |
| Goodput: the sum of both clients' successes, each over its peak | **0.45** (0.41-0.48) | **0.68** (0.66-0.69) | 0.9: **missed** |

A client that overloads the cluster alone is [slowed](../docs/reference/overload.md#shedding) (`overload`). When it offers twice the peak, 94% (90-96%) of the peak succeeds, and at five times 96% (95-97%). Its p99 is then 5.6 s.

## Writes

Three nodes take single-row writes with skewed keys, starting from empty tables (`writes --disk nvme --nodes 3`). These runs are of commit `202851d`, with four cases at once on 8 CPUs each.
No request failed, and every row was read back.

| Figure | Current | Target |
|---|---|---|
| Peak writes/s for each core | **39,500** (35,600-40,000) | 60,000: **missed** |
| The same without routing | **38,500** (36,400-44,300) | 40,000: **missed** |
| CPU for each write at 2,083 writes/s for each core, µs | **256** (254-257) | 90: **missed** |
| Write p99 at that load, ms | 2.1 (2.0-2.3) | 4 |

On three nodes every coordinator has a replica, so routing matters little. On 6 nodes of 4 shards, commit `e0bed7f` reached 35,700 (32,700-44,400) writes/s for each core with routing, and 28,300 (26,800-33,400) without.
[Separate machines](proof-on-positions.md#higher-write-rates) have their own peak. The [journal](write-batching.md) has the profiles, and the figures of 24 nodes and of the Java driver.

**Size a cluster by its sustained peak.** With 5% reads, the peak after a minute was about two thirds of that on empty tables, since reads then merge files and compactions run.

## Other scale-outs and replacements

**From here on, the figures predate the [request queue](../docs/reference/overload.md), the [disk scheduler](../docs/internals/background-work.md#the-disk-scheduler) and the copying of blocks in compactions.**
All nodes shared one disk, and a shard shed requests after 1 s instead of 5 s. The [journal](scale-model.md) has every run and its commit.

| Event | Seconds | Time over the floor | Release 0.1.0 | Target |
|---|---|---|---|---|
| During a full backup at a tenth of the link rate | 18.2 | 1.16 | 2.66 (2.58-2.71) | 1.15: **missed** |
| With the backup store stalled | 18.9 | 1.21 | Waits for the store | 1.15: **missed** |
| With one source at a tenth of its link rate | 17.7 | 1.13 | 4.50 (4.28-4.57) | 1.25 |
| With that backup and that source together | 68.1 | **4.33** | | |
| With 3, 2 and 1 new nodes in the racks | 17.8 | 1.13 | | |
| Replacing a dead node | 25.9 | 1.10 | About 2, on separate machines | 1.25 |
| With tablets of 500 MB: 3 nodes join 3 with disks of 18 GiB | 105 | 1.03 | | |

No request failed, and no running node appeared to be down. The second, fourth and sixth runs read every row back, and the second and fourth also restored
their backups. The release ran with earlier versions of the benchmark.

With tablets of 500 to 613 MB, 48% of the bytes are free after half of the time, against a target of 40%.
A slow source delays relief during a backup, since the files that the backup holds on it must still cross its link.

Clients do notice these events. The table compares the p99 of each second with the steady p99 before the event. **Every row misses the target**
of 1.5 times in the worst second.

| Event | Steady write p99, ms | Writes: median second, times | Writes: worst second, times | Reads: worst second, times |
|---|---|---|---|---|
| During a backup | 2.2 | 6.4 | 13.7 | 6.3 |
| With the backup store stalled | 2.4 | 6.4 | **160** | **97** |
| With a slow source | 2.5 | 4.0 | 6.3 | 4.6 |
| With a backup and a slow source | 2.5 | 10.9 | 62 | 40 |
| With unequal racks | 2.4 | 4.1 | 7.5 | 3.1 |
| Replacing a dead node | 4.2 | 0.7 | 2.9 | 2.0 |
| With tablets of 500 MB | 5.7 | 0.9 | 43.5 | 12.7 |

The largest delay is in the one disk that all 24 nodes share. `--probes` measures each queue alone:

| p99, ms | Steady | During the scale-out |
|---|---|---|
| A synced write of 4 KiB | 0.99 | 5.01 |
| The link into a new node | 0.07 | 1.82 |
| The link out of a source | 0.06 | 0.62 |
| A request that needs only a source's event loop | 0.45 | 0.90 |

## Thirty minutes at 70% of the peak

```sh
make bench ARGUMENTS="--systems tabletdb --repeats 1 --only soak"
```

This run is of commit `f72cd63`, before the [request queue](../docs/reference/overload.md); the run at 80% (`soak --disk nvme`) has not been made.
Three nodes of two cores and the load generator ran on an idle 8-core AMD EPYC virtual machine, at 300,000 single-row writes/s. **The run misses its target of no failed request:**
612,292 of 540 million writes failed, the first with `Overloaded`. The CPU time for a write rose by 4%, and the memory by 5% after the first five minutes.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| CPU for each write and its three copies, µs | 18.9 | 19.1 | 19.0 | 19.4 | 19.6 | 19.7 |
| Resident memory of the largest node, MiB | 378 | 420 | 426 | 428 | 435 | 439 |
| Running compactions | 10 | 9 | 9 | 12 | 16 | 18 |
| Write p99 of the median second, ms | 26 | 24 | 19 | 20 | 35 | 30 |
| Write p99 of the worst second, ms | 233 | 570 | 206 | 229 | 474 | 168 |

## A degraded or absent node

One of 24 nodes has each fault for 12 s, while the others serve half of the peak load (`degraded`). No request failed. The table compares the p99 of each second with the
steady p99 just before, which was 12 to 21 ms. **Every fault misses the target** of 2 times in the worst second, but so does the period without a fault.

| Fault | Writes: median; worst second | Reads: median; worst second |
|---|---|---|
| None | 2.9; 5.1 | 3.0; 5.3 |
| Dead | 1.5; 4.8 | 1.3; 4.4 |
| Paused | 0.9; 4.6 | 0.9; 4.6 |
| Full | 1.3; 2.3 | 1.4; 2.4 |
| Short of CPU | 1.2; 4.9 | 1.1; 3.5 |
| Slow disk | 2.0; 3.6 | 1.7; 3.1 |
| Lossy link | 1.3; 3.7 | 1.0; 3.1 |

At half of the peak, a node that was away for five minutes and missed 11 million writes catches up in 4.2 s from its restart (`catch-up`). The target is one minute.

## Conditional writes and counters

Three nodes with RF 3, each pinned to one core of a 32-core machine whose disk and other cores were busy. Cassandra 5.0.9 had `paxos_variant: v2`, a synced commit log, a heap of 2 GB and a warm-up of 70 s,
so it may be faster on larger nodes or later. The client is `tools/transactions`: `transactions -measure=insert -clients=256 HOST...`, and `update` or `increment` with 64 clients.

| Workload | tabletdb | Cassandra |
|---|---|---|
| `IF NOT EXISTS` on new keys, three alternating runs of 10 s | 12,700 to 16,100/s | 990 to 1,130/s |
| CPU of all nodes for each of those | 146 to 178 µs | 2,640 to 3,030 µs |
| `IF EXISTS` from 64 clients on one key, one run of 8 s | 8,540/s without an error; 1,057 to 1,079 for each client | 177/s, and 66 errors |
| Increments from 64 clients of one counter, one run of 5 s | 10,040/s | 1,180/s |

## Three nodes

Three nodes of 2 cores on an idle 8-core virtual machine, without link limits, ran alternately with release 0.1.0. No request failed. The
[journal](three-node-comparison.md) weighs the losses, and has further workloads.

```sh
make bench ARGUMENTS="--systems tabletdb baseline --baseline-binary FILE --scale 0.2"   # 0.4 for size and reads
```

| Figure | Current | Release 0.1.0 |
|---|---|---|
| Scale-out from 3 to 4 nodes with 9 million rows, s | **5.3** (3.9-8.3) | 4.3 (3.7-4.5) |
| Its worst one-second p99, ms | 16 (13-32) | 28 (24-31) |
| Durable writes/s | 354,000 (309,000-377,000) | 360,000 (333,000-388,000) |
| Server CPU for each write and its three copies, µs | 15.3 (14.4-17.6) | 15.7 (14.4-16.8) |
| Write p99 at 17,000 writes/s, ms | 2.7 (2.2-4.3) | 3.7 (2.3-4.7) |
| Worst one-second p99 at half of the peak when a node is killed, ms | **48** (41-51) | 13 (10-13) |
| The same when it is paused | 24 (9-49) | 38 (38-155) |
| Bytes for each row and replica | 8.29 | 8.29 |
| Latest-position reads for each CPU-second, cached | 25,500 (23,200-27,500) | 23,000 (22,600-23,800) |
| The same, uncached | 18,500 (17,900-18,700) | 5,270 (4,730-6,100) |
| 1,000-row reads for each CPU-second, cached | 1,140 (970-1,180) | 1,040 (890-1,230) |
| The same, uncached | 1,180 (1,110-1,340) | 810 (770-940) |

## Release 0.1.0 on three nodes

**The remaining figures are those of release 0.1.0.** Writes and transfers have changed since. [`make bench`](../docs/testing/bench.md) measured 3 nodes of 2 cores with
256 tablets and no link limits, on the same kind of machine. No request failed, and every row was read back. The journal has that release's
[faults, sustained writes, other workloads and profiles](three-node-figures.md), with further missed targets.

| Figure | tabletdb | Cassandra 5.0.9 | Times better | Target |
|---|---|---|---|---|
| Scale-out from 3 to 4 nodes with 45 million rows, cleanup included, s | 1.75 (1.68-1.83) | 256 (254-260) | 146 (139-155) | 4 |
| Durable writes/s | 402,000 (402,000-410,000) | 14,200 (14,200-14,400) | 28 (28-29) | 560,000: **missed** |
| Server CPU for each write and its three copies, µs | 14.6 (14.4-14.6) | 358 (355-362) | 25 (24-25) | 10: **missed** |
| Write p99 at 17,000 writes/s, ms | 1.72 (1.70-1.85) | 17 (8.9-18) | 9.8 (4.8-10) | 1.5: **missed** |
| Bytes for each row and replica | 8.18 | 27.2 | 3.3 | 10 |
| Latest-position reads for each CPU-second, cached | 15,200 (14,500-16,500) | 3,310 (3,110-3,430) | 4.6 (4.2-5.3) | 3 times |
| The same, uncached | 5,810 (5,040-5,860) | 2,130 (1,800-2,270) | 2.7 (2.2-3.3) | 3 times: **missed** |
| 1,000-row reads for each CPU-second, cached | 715 (714-729) | 90 (83-91) | 8.0 (7.8-8.8) | 3 times |
| The same, uncached | 732 (622-767) | 114 (104-116) | 6.4 (5.4-7.4) | 3 times |

- tabletdb's write rate is that of 110 s, with flushes and compactions. Cassandra's is that of 60 s, with a batch commit log.
- Cassandra cannot take 17,000 writes/s, so its p99 and its scale-out are at 5,000.
- Cassandra ran an hour earlier. Its three runs, and those of tabletdb's reads and size, ran side by side on ten CPUs each.
- Before an uncached run tabletdb is restarted, whereas Cassandra loses only its page cache. Why Cassandra's cached 1,000-row reads cost more is unknown.

### TLS and authentication

Two runs of `--systems tls`, each compared with the plain run before it.

| Figure | With `--secure` | Change |
|---|---|---|
| Durable writes/s | 381,000 and 345,000 | -7% and -14% |
| CPU for each write, µs | 15.5 and 17.1 | +8% and +17% |
| Write p99 at 17,000 writes/s, ms | 2.26 and 2.08 | +33% and +21% |
| Scale-out with 45 million rows, s | 2.25 and 2.35 | +23% and +40% |
