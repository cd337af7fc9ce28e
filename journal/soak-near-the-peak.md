# Thirty minutes at 80% of the peak (O69)

**Question.** Does a cluster sustain 80% of its peak? `soak --disk nvme --nodes 3` had not run since the request queue was built.

**It is still not shown.** Three runs began on six cores of a busy machine, and none lasted 30 minutes. The load has 5% reads.

| Run | Peak; offered, requests/s | Outcome |
|---|---|---|
| 1. `96c2e723`, with the changes to the admission | 72,300; 57,800 | A backlog from 2.5 minutes on, and 1.2 million failed requests in the next 2.5. A compiler shared the clients' cores |
| 2. `c173f34b` | 80,000; 64,000 | A growing backlog from 2.5 minutes on, and 330,000 failed requests by minute 4.5 |
| 3. The same, with the peak taken after 300 instead of 90 s | 66,200; 52,900 | No failure for 5.5 minutes, with a worst p99 of 1.1 s, although the machine's load average rose from 30 to 80. Then other processes left the nodes 27% of their cores, and the load was stopped |

Run 3 stayed at five times the capacity for 7 minutes, with about 230 MB of memory on each node and no hang. Afterwards all 41.6 million acknowledged rows were read back. The rows of the other two runs were not.

## Run 1: reads multiplied

Writes took 20 ms on the replicas, but reads up to 1 s, and a client's read caused 4.1 reads of replicas instead of 2. That matches two faults that were fixed meanwhile: a semaphore admitted one waiter for each pass through the run queue,
and reads were hedged to replicas that were just as slow. With both fixes, overloaded nodes made 2.0 to 2.5 reads for each. They were not tried separately here.

## Run 2: the offered rate was the peak

The cores had no idle time, the flushes and compactions kept up, and a node had a steady 800 to 850 files. Run 3 recorded the rate at full load:

| Seconds | 0-15 | 15-60 | 60-120 | 120-180 | 180-240 | 240-330 |
|---|---|---|---|---|---|---|
| Thousand requests/s | 118 | 80 | 75 | 68 | 63 | 65 |
| Files that a replica's read touches | 2.0 | 2.7 | 3.5 | 4.2 | 4.5 | 4.4 |

**The benchmark takes its peak from 90 to 120 s, before it has settled.** 80% of that is all that the nodes can do two minutes later. After ten minutes a read touched about 5 files, so the peak goes on falling slowly.

Reads take about a third of the CPU time by then. Four in five of their blocks are not in the cache, and each is decoded whole, also for the latest row: the generator's vehicles have their own clocks, so the clustering bounds of a file exclude nothing.

## What stands in the way

- A run on idle cores, with a settled peak.
- The cost of a read. Decoding blocks has 11% of the samples, 7 of them for cells, and freeing them 2%. A stream could yield the gap before a partition's first key from the block's outline, and decode the cells only if the merge gets there. That was not built, and would save under a tenth.
