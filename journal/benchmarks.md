# The benchmark suite, and its first figures

**Problem.** The speed targets need one command that measures them, beside Cassandra and the baseline, with every answer checked.
`tools/bench` is that command; docs/testing/bench.md has the method.

## Decisions

- **Routing without the shard-aware port.** `Transport` cannot bind a source port. The load generator reconnects to the main port
  until it has every shard, as drivers do behind NAT. On 4 nodes, 3% of the first 48,000 writes were misrouted, while it learned the tablets.
- **The harness pins the threads**, not `cluster up`, so that it works for the baseline binary too. Kernel workers of io_uring may
  run elsewhere; their CPU time is counted.
- **Tables are filled with batches.** At 11,000 single rows a second, Cassandra would need over an hour for 45 million. Rows that share
  a write timestamp would flatter the size, so each has its own: `ts` plus 0-10 ms, as in a run in real time.
- **Cassandra warms up on all CPUs.** Pinned from the start on a busy machine it reached 1,700 writes/s at 1,500 µs, presumably
  because its JIT compiler starved behind 128 writer threads.
- **Write amplification is (flushed + compacted) / flushed.** The first attempt used `write_bytes` of `/proc/PID/io` and gave 643 in a run
  with no SSTable. The guess is that it counts a whole folio each time the log dirties it.
- **A bug that Cassandra found:** the load generator asked any node for schema agreement. A node that had not heard of the change
  reported agreement, and writes failed with `INCOMPATIBLE_SCHEMA`. It now asks the node that ran the statement.

## Is Cassandra treated fairly?

10,000 writes/s at 500 µs looked too poor. The suspects were the JIT warm-up, the heap and the number of writer threads.

- **The warm-up was too short on a busy machine.** At a load average near 100, the C2 compiler threads took 35%, 39% and 31% of the nodes' CPU
  time in the three 10 s periods after the 25 s of warm-up. The warm-up now repeats until they are nearly idle, and their time is not counted.
- **The heap is not the cause.** In five of those six periods the collector's threads were below 3% of the CPU time.
- **No thread setting helps.** Four clusters ran side by side on an otherwise idle 32-core machine, each for two periods of 7 s with 1,024
  requests in flight, after the new warm-up. With 256 in flight the rate was lower in all but one.

| Change from 128 writer threads, a direct-I/O batch log and huge pages | Writes/s | CPU for each write, µs | Of that in the kernel |
|---|---|---|---|
| None | 9,231, 10,089 | 578, 537 | 297, 288 |
| **32 writer threads, its default (chosen)** | 9,709, 10,932 | 484, 443 | 244, 235 |
| 512 writer threads | 9,365, 10,236 | 587, 535 | 309, 283 |
| 512 writer threads, 384 request threads | 10,772, 11,642 | 523, 475 | 268, 240 |
| 32 request threads | 8,591, 9,541 | 627, 570 | 335, 304 |
| A memory-mapped log | 8,909, 10,368 | 564, 500 | 333, 292 |
| No huge pages | 9,401, 11,412 | 569, 479 | 289, 251 |
| A periodic log, which is not durable, and 16 writer threads | 32,980, 42,495 | 175, 136 | 52, 41 |

So the figure stands, and its cause is the batch log: with a periodic one, Cassandra is three to four times as fast. The difference is largest in the
kernel, presumably because each copy of each write parks a thread until the sync.

Its scale-out never ended because it was offered 17,000 writes/s, well above its peak. At 5,000 it ends without a failed request.

## Figures before the speed work

A 32-core AMD EPYC virtual machine that ran nothing else; its host had other tenants. Median (range) of three alternating runs.
"Baseline" is `276bb43`, which has no routing. `b7cce8d` has routing and the features added since, and no speed work. Cassandra is 5.0.9.

| Figure | Baseline | `b7cce8d` | Cassandra | Target |
|---|---|---|---|---|
| Durable writes/s | 157,528 (126,676-161,404) | 138,697 (118,827-140,797) | 10,753 (9,110-12,839) | 560,000 |
| CPU for each write, µs | 38.0 (36.5-46.4) | 42.1 (41.7-49.5) | 518 (409-607) | 10 |
| p99 at 17,000 writes/s, ms | 3.57 (2.23-3.77) | 2.29 (2.02-4.85) | 5,704 (3,423-6,778): overloaded | 1.5 |
| Scale-out of 11 million rows, s | 2.15 (1.95-2.18) | | not finished | 4, for 45 million |
| Its worst p99 over the steady one, at 17,000 writes/s | 5.4 (1.8-6.6) | | | |

`b7cce8d` was 6 to 14% slower than the baseline in each pair, in spite of routing. The cause is unknown.

The next figures were taken while two other cases ran on other CPUs of that machine.

| Figure | Baseline | Cassandra | Ratio of medians |
|---|---|---|---|
| Latest-position reads for each CPU-second, cached | 12,749 (12,462-13,828) | 2,492 (2,277-2,506) | 5.1 |
| uncached | 4,960 (2,794-4,961) | 1,568 (1,509-1,957) | 3.2 |
| 1,000-row reads for each CPU-second, cached | 321 (281-332) | 77 (58-85) | 4.2 |
| uncached | 277 (232-317) | 94 (84-96) | 3.0 |
| Bytes for each row and replica, 2 million rows | 8.41 | 27.7 (zstd; one run of 800,000 rows, on a busy machine) | 0.30 |

**Doubts about Cassandra's figures.** Its uncached history reads, which run later, beat the cached ones, so 25 s did not warm it up
fully, and the read ratios are upper bounds. It cannot sustain 17,000 writes/s on six cores with a batch commit log, so its latency and its
scale-out at that rate are those of an overloaded system. Its scale-out case with 11 million rows, fill included, did not end within the 290 s that each
of three runs was given. The only finished run had 450,000 rows and 1,700 writes/s, at a load average above 100: 141 s, of which 35 s were the
start of the JVM, with 96,000 failed requests. That shows that the case works and is no figure to quote.

## Breadth

`b7cce8d` at `--scale 0.1`, one run each, beside two other cases. Growth is the cost for each unit at the large size over that at a tenth of it.

| Server CPU, µs | tabletdb | Growth | Cassandra |
|---|---|---|---|
| Reference write | 46 | 0.63 | |
| Zipf keys | 50 | 0.89 | |
| One hot key | 44 | 1.19 | |
| No routing | 48 | 0.96 | |
| Batch of 100 rows | 857 | 1.06 | |
| Late data | 63 | 1.12 | |
| Overwrites | 60 | 1.03 | |
| Full-precision doubles | 55 | 0.84 | |
| 1 KiB blob | 87 | 1.03 | |
| 1 MiB blob | 27,643 | 1.24 | |
| Scanned row | 3.3 | 0.50 | 45.5 |
| Map element, written | 20 | 1.11 | 374 |
| Map element, read | 1.2 | 0.26 | 19 |
| `large-data` (at this scale only as large as the memory), write | 118 | 1.12 | 1,170 |
| The same, uncached read | 416 | 1.26 | 1,143 |

For a million rows, a backup took 1.1 s, a restore 2.0 s, a repair 2.2 s, a restart 0.6 s and a rebuild 0.9 s, each at most 2.2 times
as long as for a tenth of the rows. Cassandra's `write-variants` and `operations` failed in that run through two bugs of the harness (the schema
agreement above, and a call to a removed node); at this scale it is also barely warm. The worst gaps are large blobs (26 ns for each byte),
batches (8.6 µs for each row), and uncached reads with little memory.

The current table is in docs/reference/performance.md.

## Soak

One run of 30 minutes of `b7cce8d`, unpinned, on a machine with a load average of 110 to 210. There the peak was 25,000 writes/s, so it
offered only 17,500. **It does not show the target**; it has to be repeated on an idle machine.

| | Second quarter | Last quarter |
|---|---|---|
| SSTables for each replica | 1.55 | 1.40 |
| Largest resident memory of a node, MiB (its shards may use 1,024) | 500 | 802: **not flat** |

Write amplification was 1.54, or 14.6 bytes of SSTable written for each row and replica, without the log. Every acknowledged row was read back.
11,556 of 31 million writes failed and the p99 was 5.2 s. The harness keeps no message of a failed request, so the cause is unknown; the other
load on the machine is the likely one. Whether the memory levels off at its limit is unknown too.

## The suite's second version

- **The peak missed compaction.** It lasted 20 s, and the first merge comes after about 20 million writes. It now writes 45 million rows. The high rates of
  the other cases had come from peaks of 4 to 20 s, and now come from this one.
- **Cases share a cluster.** The peak is the fill of the scale-out, which pays for its length.
- **A new node's log zeros** counted as CPU time and as steady latency of short cases. A case now starts after them.
- **Cassandra lacked four settings of its distribution:** jemalloc, the native crypto provider, Netty's direct buffers and one G1 option. With them and a peak
  of 60 s it wrote 14,198 to 14,414 rows a second instead of 9,110 to 12,839. They were not timed apart.
- **A wrong guess.** Cassandra's cached 1,000-row reads still cost more than its uncached ones. The suspect was speculative retries, with a threshold that the
  warm-up had learned on more CPUs. But it made 10 in 6,400 reads, and gave 71 to 83 reads for each CPU-second without them against 75 to 84. The cause is unknown.

## The final commit against the baseline

`5ddcbae` against `276bb43` on an idle 32-core EPYC virtual machine, under the load generator of `5ddcbae`. Each round ran the baseline, then the final
commit, then the same with TLS; the time for the machine ended before the third run with TLS. No request failed, and every row was read back.

| | Baseline | Final | Final over baseline | Final with TLS |
|---|---|---|---|---|
| Writes/s | 118,698, 134,328, 133,804 | 409,721, 402,451, 402,253 | 3.0 | 381,140, 345,408 |
| CPU for each write, µs | 49.1, 43.3, 44.2 | 14.4, 14.6, 14.6 | 0.33 | 15.5, 17.1 |
| Median at 17,000/s, ms | 1.26, 1.21, 1.26 | 1.03, 1.03, 1.02 | 0.82 | 1.11, 1.20 |
| p99 at 17,000/s, ms | 2.02, 2.00, 2.02 | 1.70, 1.72, 1.85 | 0.85 | 2.26, 2.08 |
| Scale-out of 45 million rows, s | 2.58, 2.79, 2.74 | 1.83, 1.68, 1.75 | 0.64 | 2.25, 2.35 |
| Its worst one-second p99, ms | 13.5, 15.5, 21.0 | 7.7, 9.8, 7.1 | 0.49 | 7.5, 13.1 |
| Latest-position reads for each CPU-second, cached | 16,735, 13,343, 16,590 | 14,484, 15,176, 16,509 | 0.91: **no gain** | |
| uncached | 4,537, 5,200, 4,233 | 5,043, 5,862, 5,805 | 1.28 | |
| 1,000-row reads for each CPU-second, cached | 316, 296, 318 | 715, 714, 729 | 2.3 | |
| uncached | 272, 261, 271 | 732, 767, 622 | 2.7 | |

The baseline's peak ended after 40 s and 5 million writes, which favours it; the final commit's lasted 110 s. The three pairs of read runs ran side by side on
CPUs of their own, each the baseline first. The earlier 440,000 writes/s were those of 22 million writes, with little compaction. [Gains](gains.md) lists the single changes.

## The third soak failed

`5ddcbae` ran for 30 minutes on eight CPUs of a machine whose other 24 had a load average of 110 to 280, with one disk. The peak there was 274,000 writes/s, two
thirds of the idle machine's, so 192,000 were offered. **14.3 million writes, 4%, passed the client's timeout of 10 s**, all in the last ten minutes. Every acknowledged row was read back.

| Sixth of the run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Largest resident memory, MiB | 340 | 402 | 418 | 422 | 429 | 435 |
| SSTables for each replica | 5.4 | 6.3 | 6.5 | 7.3 | 7.5 | 8.0 |
| Running compactions, of 24 | 3.4 | 6.8 | 4.7 | 4.2 | 3.3 | 4.5 |
| Median one-second p99, ms | 59 | 49 | 262 | 239 | 4,765 | 1,485 |

Compaction did not queue, and the nodes logged nothing. They used 5.0 of their 6 CPUs on average, and a shard waited for its CPU 12% of the time. Just after the run, some task
of the machine had waited for I/O in 48% of the last five minutes, and a new cluster's peak was 199,000 writes/s on 3.75 CPUs. That points to the other load, but a cost that grows with the second tier of merges is not excluded: the
case did not yet record the CPU time of each period. It does now.
