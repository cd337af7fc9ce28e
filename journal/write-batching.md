# Packets, wake-ups and syncs of a write

**Problem.** A core of a 24-node cluster did 20,500 writes/s, and one of 3 nodes 38,700. The target is 50,000, and 35,000 without routing.

All figures are from idle 32-core EPYC virtual machines, with 24 nodes of one shard in replica groups, one shared disk, 256 writes in flight for
each core, and runs of 3 to 5 s. **One binary varied by up to 40% between runs**, so only large differences and the counters mean something. The
reference load is 2,083 writes/s for each core. "Packets" are those that the servers send for each write.

## Roofline

| Cost | CPU | How it is known |
|---|---|---|
| A write with its three copies, in user space | 13 µs | Profile; flat, mostly cache misses |
| A packet, at both ends, with its call | 15-20 µs | The slope of CPU time over packets |
| A durable write | 100 µs | The table below |
| A wake-up | About 20 µs | Profile at the reference load |

An unbatched routed write has 5 packets and 3 syncs. 50,000 writes/s leave 20 µs: under 0.25 packets and 0.03 syncs. At the reference load a
core gets two writes in a millisecond, so 90 µs need about one sync in 3 ms and half of the packets, which does not fit a p99 of 4 ms on this machine.

## Direct I/O (kept)

An earlier test with one to six logs had found no gain. With 24 it is the largest one.

| | Page cache | `O_DIRECT` |
|---|---|---|
| 24 processes, durable writes of 4 KiB: rate; p99; CPU | 13,100/s; 5.4 ms; 200 µs | 26,200/s; 1.9 ms; 99 µs |
| Peak writes/s for each core, routed; unrouted | 19,100; 11,700 | 36,300; 14,500 |
| Reference load: CPU; median; p99 | 230 µs; 4.3 ms; 11.7 ms | 243 µs; 1.8 ms; 4.8 ms |

## Fixed delays (rejected)

Each alone, with direct I/O.

| | Reference: CPU µs; median, p99 ms | Routed peak | Unrouted peak |
|---|---|---|---|
| None | 243; 1.8, 4.8 | 36,300 | 14,500 |
| 1 ms between syncs | 239; 2.0, 5.8 | 28,800 | 16,400 |
| 2 ms between syncs | 218; 3.4, 7.0 | 35,400 | 19,100 |
| 1 ms between sends to replicas | 208; 2.5, 11.1 | 28,500 | 16,000 |
| An idle loop sleeps for 250 µs whatever arrives | 193; 3.1, 5.2 | 23,300 | 14,300 |
| 1.5 ms between syncs, and sleeps of 500 µs | 142; 3.6, 5.0 | 27,700 | 11,900 |

They save CPU time only on a core that is half idle, and double the median latency.

## Paced sends (kept)

Each packet has a time cost, and further senders wait until it has passed, for 3 ms at most. So there is no delay at a low packet rate.

| Cost of a packet | Routed peak; packets | Unrouted peak; packets | Reference: CPU µs; p99 ms |
|---|---|---|---|
| No pacing | 23,200, 32,500; 0.7 | 14,800, 19,800; 2.2 | 224; 10.4 |
| 60 µs | 31,000, 34,300; 0.48 | 18,200, 22,100; 1.2 | 254; 5.8 |
| 120 µs | 33,100, 33,000; 0.45 | 17,700, 25,100; 1.1 | 222; 4.4 |
| 200 µs | 20,000; 0.48 | 15,500; 1.3 | |
| 120 µs, and the replicas' responses are not paced | 35,600; 0.41 | 21,100; 1.1 | |
| 120 µs, with time slices of 250 µs | 17,700; 0.52 | 14,200; 1.3 | |
| 60 µs, with 1,024 in flight for each core | 41,200; 0.24 | 34,800; 0.52 | |

The replicas' responses stay unpaced. Three alternating pairs on a much steadier host then showed that 120 µs is too much for routed writes:

| | No pacing | 120 µs |
|---|---|---|
| Routed peak | 41,100, 41,600, 39,500 | 39,800, 34,800, 37,900 |
| Unrouted peak | 20,400, 19,700, 19,300 | 26,600, 25,800, 26,700 |
| Reference load: CPU, µs | 238, 235, 243 | 236, 242, 241 |
| Reference load: p99, ms | 3.1, 3.1, 3.2 | 3.6, 3.4, 4.6 |
| 3 nodes of 2 shards; of 8 shards; one run each | 77,800 | 68,800; 44,500 |

**The choice is 60 µs.** It halves those delays, and saved about as many unrouted packets in the first table. It was not run on the steadier host.

The writes in flight limit the batches: 256 are spread over about seven stages, and without routing over 60 sockets.

## Forwarding to an owner (rejected)

A coordinator without a replica sent each write to the replica in its rack (`ba80392`, removed by `e21ed1d`). Without pacing, the unrouted peak was
16,600 against 14,500, and 21,800 against 14,800 and 19,800. With pacing it was 22,200 against 17,700 and 25,100, with more packets: 1.4 against 1.1.
It also makes a write wait for one chosen node, so it would need ranking and hedging. With hundreds of peer shards, where
pacing finds nothing to batch, it may still pay; that was not measured.

## Direct connections (kept)

On 3 nodes of 8 shards, in one run each, the peak rose from 30,200 to 35,300, and the CPU time at the reference load fell from 229 to 211 µs. Only busy pairs of
shards get a connection: all pairs would need 40,000 sockets on each of 80 nodes of 16 shards. The server hands the accepted socket to its shard, so no port is added.

## Ring tokens (kept)

With the Apache Java driver at its defaults (`tools/bench/DriverLoad.java`), one run each: 62 µs and 1.33 packets for a write with random tokens, and 42 µs
and 0.50 packets with tokens that follow the tablets. The client's eight cores limited both, to 277,000 and 286,000 writes/s.

## Paired trials, and where the time goes

Separate runs vary too much, so an experimental build read its constants from shared memory, and they changed each second under one continuous load. Each figure is the median
of three or four such seconds, with one change alone.

| | Reference: CPU µs; p99 ms | Routed peak | Unrouted peak |
|---|---|---|---|
| As built | 237; 4.4 | 35,900 | 23,000 |
| No pacing | 236; 4.4 | 35,400 | 18,200 |
| A packet costs 30 µs | 235; 3.9 | 35,400 | 21,700 |
| Bursts of 32 packets instead of 4 | 235; 4.7 | 35,700 | 22,400 |
| The local replica is not paced | 232; 4.4 | 34,600 | 23,300 |
| That, 120 µs, and delays of up to 6 ms | | 34,300 | 24,700 |
| A drained socket is polled before it is read | 237; 4.0 | 35,600 | 23,600 |
| Time slices of 3 ms; of 0.3 ms | | 35,600; 32,600 | 23,400; 22,800 |
| Background slices are not preempted | | 34,700 | 23,600 |

Nothing was kept: the one gain above the noise, 7% unrouted, costs 4% routed. This also confirms 60 µs, which gains 26% unrouted and loses nothing.

| Percent of the samples, by symbol name | Reference load | Routed peak | Unrouted peak |
|---|---|---|---|
| Kernel: network, with locks and interrupts | 35 | 16 | 25 |
| Kernel: scheduling and wake-ups | 16 | 4 | 5 |
| Kernel: disk, io_uring and the rest | 15 | 9 | 12 |
| Log and memtable | 7 | 18 | 11 |
| Flush and compaction | 1 | 10 | 7 |
| Allocation and copies | 5 | 12 | 8 |
| CQL, coordinator, replica and RPC | 13 | 22 | 20 |
| Other user code | 9 | 11 | 9 |

At the reference load the kernel alone takes 156 µs, so no change in user code reaches 90. The routed peak needs 26 µs to become 20, and no function has over 4%.
A flush now keeps its position in the memtable and prefetches the next partitions. Its searches and their cache misses had up to 11% of a profile with a million partitions; the gain was not timed alone.

## One batch in flight (kept, instead of paced sends to replicas)

Sixty nodes of six shards on separate machines sent 3.2 packets for each write at the reference load, and that saturated their network at 40,000 packets/s. A fixed
cost of 60 µs knows nothing of such a network. `BatchWindow` lets the response to one batch release the next, so the interval is the round trip, including the replica's sync.

Paired trials as above. The host took a quarter of the CPU time, so the counters mean more than the times. "Tunnel" is a user-space forwarder on each node's cores, with a round trip of 2 ms. Each cell has the
packets that the servers send for a write, and the CPU time in µs, the tunnel's included.

| | 24 x 1 shard, shared disk, reference | 6 x 4, memory, reference | 6 x 4, unrouted peak | 12 x 2, tunnel, reference | 12 x 2, tunnel, unrouted peak |
|---|---|---|---|---|---|
| Paced sends | 2.57; 170 | 4.00; 239 | 1.10; 58 | 3.37; 268 | 4.38; 261 |
| **One batch in flight** | 1.43; 143 | 2.87; 234 | 0.71; 48 | 1.47; 212 | 0.78; 66 |
| Two | 1.76; 156 | | | 1.69; 221 | 1.01; 75 |
| One batch for each minimum round trip, by a timer | 1.74; 152 | | | 1.77; 222 | |
| All sends on a tick of that length | 1.83; 158 | | | 1.70; 213 | 1.16; 89 |
| One in flight, and the third replica waits 4 or 8 ms | 1.50; 142 | 2.09; 210 | 0.63; 45 | 1.36; 215 | |
| One in flight, and 500 µs between wake-ups | | 2.01; 169 | 0.55; 45 | | |

With the tunnel, the median latency at the reference load stayed at 7.5 ms, and the p99 fell from 33 to 16 ms. The unrouted peak rose from 2,900 to 12,300 writes/s for each core.

- **A lazy third replica** gains nothing where the round trip is long. Elsewhere it saves 10% of the CPU time, and raised the p99 from 7.2 to 9.6 ms. Rejected.
- **A minimum time between wake-ups** saves the most CPU time on an idle core, but doubles the median latency, and cut the rate of 8 requests in flight for each core from 4,300 to 2,300 a second. Rejected.
- **Polling a drained socket before the read,** and **sleeping without a timeout**, changed nothing, so multishot receives were not built.
- **One connection for each pair of nodes** was not built. A shard has 2 to 4 peers, and the shards of one node have different peer nodes, so it would merge few packets and add a wake-up at each end.

**On separate machines,** 12 nodes of 6 shards at 12,500 writes/s each, one run for each version, with [shared heartbeats](rpc-connections.md) too: a node sent 22,000 instead of 40,700 packets/s, and used 1.70
instead of 1.93 cores. The median latency fell from 13 to 10 ms, and the p99 went from 33 to 25-41 ms. During a scale-out the p99 was 80 instead of 54 ms, with twice the steal time.

**The local replica** still synced for nearly every write. It now gets two batches for each round trip of the quorum. With the tunnel at 4 ms and a shared disk, in four samples each:

| Local batches | CPU µs | Median; p99, ms |
|---|---|---|
| One in flight | 175 | 9.4; 18.7 |
| **Two for each round trip of the quorum** | 178 | 8.4; 13.7 |
| One for each, which has had no tests | 167 | 8.1; 12.4 |

**On a steady host,** `ac860f4` and `e0bed7f` alternately, without reading the rows back. With a round trip this short, a batch is answered before the next write comes, and only unrouted writes gain.

| | 6 x 4, memory: before | After | 3 x 1, `nvme`: before | After |
|---|---|---|---|---|
| Routed peak for each core, thousands | 38.9; 38.3; 34.6 | 44.4; 35.7; 32.7 | 41.7; 39.0; 34.9 | 38.0; 33.1; 37.1 |
| Its p99, ms | 15; 14; 26 | 20; 31; 41 | 12; 14; 19 | 13; 16; 16 |
| Unrouted peak | 25.1; 25.0; 25.0 | 33.4; 26.8; 28.3 | 38.2; 35.1; 37.2 | 37.5; 34.8; 37.0 |
| Reference load: CPU, µs | 293; 299; 299 | 297; 304; 305 | 273; 279; 275 | 257; 257; 250 |
| Its p99, ms | 0.8; 1.1; 0.9 | 0.8; 1.0; 0.9 | 1.6; 1.7; 1.6 | 2.0; 2.1; 2.0 |

**What stands in the way.** A client's request and its response remain a packet each. With 128 connections for each shard, holding the responses or the reads for a round trip saved 0.1 to 0.15 packets and under 5% of
the CPU time, since TCP acknowledges every second small segment. Only the client can merge requests. At the reference load, sleeping and waking take about 40% of the samples. One log for several shards was not built.

**No regression since `f53864a` was visible.** In three alternating pairs on that contended host, a write at the routed peak took 37, 48 and 51 µs with it, and 53, 47 and 47 µs with `ac860f4`.
Unrouted, it was 78, 92 and 83 against 85, 91 and 75. A difference of 20% would be within this noise.

On 24 nodes, before one batch in flight, the peak for each core was 38,300 (31,900-42,500) with routing and 24,900 (21,000-27,900) without, against 23,200 and 17,800 in release 0.1.0. The same cores as 3 nodes of 8 shards reached 44,500.
The Apache Java driver 4.19 at its defaults limited the rate to 16,000, at 36 µs for each write.

## The window and the sync

**Problem.** Between `f53864a` and release `1a7fe88`, the write p99 of 24 nodes at the reference load rose from 4.0 to 5.9 ms, while the CPU time fell from 241 to 187 µs.

**Cause.** A replica serves three coordinators. When its sync ends, the next one starts at once for those that wait, and the batch that the response releases just misses it. So a write waits for the previous batch, which takes up to two syncs, and then for up to two of its own.
Without the window it waits for two at most. That matters where the round trip is mostly the sync.

Paired trials on three nodes with `cloud` disks, at the reference load; the median of five seconds each. The shared disk was too noisy, with a p99 of 1.2 to 93 ms whatever the variant.

| A batch waits at most | Median; p99, ms | CPU µs | Packets |
|---|---|---|---|
| Three round trips, as before | 2.95; 4.10 | 153 | 2.15 |
| Not at all | 1.80; 2.98 | 214 | 4.64 |
| **Three times the round trip less that of the local replica** | 2.03; 3.41 | 218 | 3.62 |
| That, but at least half a round trip | 2.16; 3.15 | 216 | 3.34 |
| That, but at least one | 2.65; 3.74 | 174 | 2.34 |

Without any window, the routed peak on `nvme` fell from 155,000 to 139,000. With the discount, 60,000 writes/s took 45 instead of 41 µs each, and gained no latency. So only a shard that is under 35% busy, with its background work, discounts the sync.
The discount is at most 2 ms, so that a slow local disk does not pass for a short network. A coordinator without a replica has none.

The replica could report its own time instead, which is exact, but needs a new field. The round trip of a ping is not known on a busy connection.

| Final rule, against none; `cloud` disks | p99 before, ms | After | Packets of replication | CPU µs |
|---|---|---|---|---|
| Reference load | 4.1; 3.9; 4.0; 4.1; 4.1; 3.7 | 3.3; 3.1; 3.3; 3.2; 3.0; 3.4 | 1.2; 2.8 | 148; 214 |
| 45,000 writes/s | 4.6; 4.3; 4.2; 4.8; 5.8; 5.0 | 4.2; 4.8; 4.2; 4.5; 5.0; 4.9 | | 38; 45 |
| Reference load, round trip of 1 ms | 7.2 | 7.3 | 0.76; 0.74 | 116; 130 |
| 2 ms | 9.8 | 9.8 | 0.55; 0.55 | 110; 127 |
| 10 ms | 32.8 | 33.0 | 0.19; 0.19 | 94; 86 |

In those trials the local replica had no window on a long network either, which explains the CPU time at 1 and 2 ms. Its timeout now follows the round trip of the quorum; that was not timed. Nor was the rule run on 24 nodes.

**Cost.** On a short network, an idle shard again spends the CPU time and the packets that the window had saved. [The packets of a write](write-packets.md) counts those on a long one.

**Tests.** `BatchWindowTest.AWriteOnAShortNetworkWaitsForNoSyncOfAnEarlierBatch` has a median of 1.6 instead of 2.1 ms, and fails without the change. `ABusyShardKeepsOneBatchInFlightOnAShortNetwork` fails without the condition on the load.

## A minimum time between wake-ups, again (rejected)

At the reference load nothing is batched, so a write costs 8 wake-ups, 5 packets and 3 syncs. The profile has 10% of a core in receiving packets and waking their readers, 4% in sending, 9% in the disk and io_uring, and 10% in user code.
One log for several shards, or one connection for each pair of nodes, would replace a sync or a packet by two wake-ups. So only fewer wake-ups were tried: an idle loop waited for a timeout instead of the first completion.

Paired trials on a busy machine, two samples each, with 16 or 32 connections for each shard. Each cell has the CPU time for a request in µs; the median latency and the p99 in ms.

| Minimum time | 6 nodes, shared disk | 3 nodes, syncs of 0.5 ms | Syncs of 2 ms | Those, at 4,700 requests/s for each core |
|---|---|---|---|---|
| None | | 184; 3.0, 6.4 | 115; 7.8, 13.5 | 102; 9.2, 14.8 |
| 250 µs | 192; 1.5, 5.1 | 186; 3.6, 5.8 | 159; 8.9, 12.8 | 99; 9.6, 14.7 |
| 500 µs | 142; 3.1, 7.8 | 150; 4.4, 6.8 | 144; 9.7, 13.6 | 95; 10.7, 15.6 |
| 1 ms | 119; 4.9, 8.2 | 145; 5.5, 9.4 | 95; 10.8, 27.3 | 83; 12.0, 15.8 |

No value reaches 90 µs at the reference load, and each adds three to five times itself to the latency. A time in proportion to the round trip would be harmless, but a long round trip already forms batches, and the gain is then within the noise.
A shard cannot tell an open-loop client from one that waits for its responses, and the time that it saves is idle time.

At the peak, about 70% of the samples are in user code, and no function has over 4%. Prefetches of the allocation cache have 5%, and the lookups of a write's tablet and replica about 10%; both wait for cache misses. Nothing was changed there.
