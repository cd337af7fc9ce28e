# Background work backs off when requests are late

**Problem.** CI refused a submission because the short fault run failed under ASan with 347 `failed_request`. On four cores, which it saturates, f53864a failed 16 of 40 runs.
On the slower Xeon VM of this work, 5dcc646 failed 9 of 9 on four cores: six in the fill ("no flush freed space"), and the others with `backup_failed`, one of them also with `failed_request`.

## Diagnosis

A temporary patch logged each shard's CPU time by scheduling class every second, and `perf` sampled the whole run. Figures are CPU milliseconds per second, summed over all shards.

| Phase | Cores | Foreground | Flush | Streaming | Compaction | Backup | Catch-up | Seen |
|---|---|---|---|---|---|---|---|---|
| Fill | 4 | 1,650 | 770 | 55 | 550-850 | | | Writes wait 5 s for log space; handoffs take 1 to 2 s |
| First moves | 6 | 2,000 | 250 | 450 | 20 | 600 | 200 | 170 moves in flight, 13 to 30 commits/s, p99 of 2 to 4 s |
| Restore in the second cluster | 6 | 2,050 | 85 | 400 | 80 | | | No idle time, p99 of 10 to 14 s, 311 violations |

There was no stall: the longest iteration of an event loop took 0.2 s. Three causes remained.

1. **Weights divide only the time that a shard has.** A shard whose requests wait for other shards gives the rest to background work, and so takes the core from those shards. In the fill,
   compaction had 35 to 50% of the foreground's time, although its weight is 20%.
2. **Most of a small move's cost is foreground work, much of it on other nodes:** the watch, the saved records, keep-alive calls, the next plan. No weight limits that.
3. **Speculative reads amplify the overload.** In the restore phase there were almost no moves. The failed reads waited at the replicas of the hottest partitions, which had 30% of a core and
   no idle time. The hedge delay is at most 50 ms, so then every read goes to three replicas, and every coordinator also probes the slowest one ten times a second. This is read from the code; its share was not measured alone.

## Options

| Question | Option | Verdict |
|---|---|---|
| Signal | Request latency alone | Rejected, not built: large scans or a long path would keep a scale-out at the floor for good |
| | The wait for the CPU alone | Rejected, not built: it would slow the demo on a busy machine whose requests are on time |
| | Both | Chosen |
| The wait for the CPU | `/proc/thread-self/schedstat` | Misses a hypervisor's steal time and `SIGSTOP` |
| | Timer lateness plus the foreground backlog | Chosen. Heartbeats supply the samples, so it needs no timer or system call, and changes no simulated history |
| Shards without clients | A flag in each request frame | Chosen. A shard counts the fraction of flagged calls, so one late coordinator among 1,000 slows nobody. The flag is not passed on |
| Where work waits | In the run queue, by class | Rejected: handoffs use the bulk channel, whose tasks are in the streaming class, so held requests would wait for the throttle |
| | Where the operator's limits already wait | Chosen. Those points can be cancelled and hold up no request |
| The floor | A share of the wall time | Rejected: a tenth for each of 16 shards is 40% of four cores |
| | A share of the foreground's time, for each class | Chosen. One account for all classes would let urgent compactions starve moves |

A move waits before its last round, not before its start, because the balancer starts 48 small moves for each shard before any request is late. But the source cannot compact
meanwhile, and a hot tablet flushes every second. So a move leaves the queue after four flushes.

## A wrong first version

It gave streaming 1/8, started one rebuild per second, and left repair in the streaming class. Both of its runs passed, but rebuilding 187 replicas took 256 and 290 s, against the harness's limit of 300.
Repair of the hot tablets kept the streaming class in debt, so each step of a rebuild waited for the full second. With repair in the `catch_up` class, 1/4 for streaming (its weight, so a saturated
core of its own loses nothing) and four rebuilds per second, it took 69 s. The three changes were not measured separately.

## Simulator

`CpuShortage.ScaleOutYieldsToLateWritesAndMakesProgress`: three nodes grow to five, on one simulated core with 50 µs for each step, at 75 writes/s. Seeds 1 to 4, with the first version:

| | Write p90, ms | Moves in 20 s |
|---|---|---|
| Throttle disabled | 1,138-1,212 | 302-306 (all) |
| Enabled | 188-285 | 185-205 |

With 70 µs and 200 writes/s, 36 writes failed without the throttle and none with it. At 100 µs writes fail even with it, probably because timers and writes alone saturate the core.

## Runs under ASan

All were on a busy 32-core Xeon VM, each on cores of its own, and not alternately. "Instrumented" has the temporary patch above.

| Code | Cores | Result |
|---|---|---|
| 5dcc646 | 4 | 9 of 9 failed. One more, under `perf`, failed in the fill |
| 5dcc646, instrumented | 3; 4; 6 (under `perf`) | Failed in the fill; failed in the fill; 311 `failed_request` |
| First version, instrumented | 4 | 2 of 2 passed, one under `perf` |
| Final rules, instrumented | 4; 6 | Both passed, in 303 and 216 s |
| Final | 4 | 2 of 2 passed, in 371 and 411 s |

## Open: the throttle slows the demo

`python -m tools.demo` on an idle 32-core EPYC VM, alternately, in seconds. The small scale ran as three copies at once on one disk, with eight cores each. Every run passed.

| Median (range) | 5dcc646 | With the throttle |
|---|---|---|
| Full scale, 4 runs: until the new nodes are filled | 2.46 (2.41-2.67) | 3.07 (2.44-3.09) |
| Its time to relief | 5.2 (4.8-12.5) | 9.1 (6.5-13.3) |
| Small scale, 12 runs: until the new nodes are filled | 2.9 (2.7-3.1) | 3.8 (3.0-5.9) |
| Its time to relief | 9.8 (6.5-13.4) | 12.2 (8.1-16.1) |

Relief is noisy, because it waits for throttled uploads of pinned files, but filling is slower. The likely cause, which was not measured: one stall of the disk makes one period late, that verdict
stays valid for two more, and so the level reaches 6 and takes three seconds to fall.

Tried, and not committed: a period with samples overrides the earlier verdict, and the throttle starts only after several late periods in a row. With five periods of both conditions, it did not start
in the unit tests, whose CPU delay is near the limit. With four periods of lateness alone, the simulator test's p90 was 566 ms, above its limit of 500. Neither ran the demo or the fault run.

Kept: only the first part, so that one stall no longer takes the level to the floor. `DoesNotReachTheFloorAfterAShortStall` checks that. Its effect on the demo was not measured before it was merged.

## Not done

- A slow disk or link does not raise the level. Their schedulers can add their own wait as a second kind of shortage.
- A cluster without late requests does not yield to another one on the same machine, such as the fault run's restored cluster.
- The level is in no metric or status output.

## A latency that the throttle cannot cure

On [80 separate machines](where-the-time-goes.md) the steady latency was above 50 ms before any background work, because the network was short of packets per second, and stolen CPU time
kept the mean CPU delay above 1 ms. Both conditions held for good, so new nodes were throttled 80% of the time and gained nothing from it.

| Option | Verdict |
|---|---|
| A higher fixed threshold | Rejected: it gives up the protection on hardware with a low latency, and another network would exceed it |
| Learn the CPU delay that remains at the floor | Not built. It is local, so it would also free the peers of a very slow node, but a period has few samples of it |
| Learn the latency that remains at the floor | Chosen. The threshold rises only after 2 s at the floor, to 1.5 times that latency and at most 500 ms |

The unit tests of the floor reported 200 ms whatever the level, which is now such a latency. They report 1 s instead, and assert the same.

## A shard with idle time

On [80 machines](where-the-time-goes.md#what-stands-in-the-way), the throttle was active for 52% of the new nodes' shard time while their busiest shard was 66% busy. Stolen time kept the mean delay of timers above 1 ms, and the latency rose for good as a node filled.

| Option | Verdict |
|---|---|
| The shard's idle time alone | Rejected: on shared cores a shard that waits for others sleeps too, and its background work takes their time |
| The idle time of the cores, from `/proc/stat` | Rejected: it misses a container's CPU quota, and counts in steps of 10 ms |
| The shard's idle time, and its wait in the kernel's run queue | Chosen. Stolen time lowers the first, but only other threads raise the second, and less work cannot cure the former |
| Delete the threshold that follows the latency | Rejected: a saturated shard on a slow network would again stay at the floor for good |

On 12 machines, new nodes were 95% busy and throttled for 86% of the time. On a core of its own the weights already give about the floor's shares, so what the throttle added was one move per second. That limit exists for the
cost of a move in other processes, so it is now four per second unless the core is shared.

One run of the fault test under ASan on four cores, without the last rule, **failed** with 231 reads. A disk was emptied 3 s after all nodes had lost power, while replicas had yet to be
[confirmed](returning-node.md); 189 of its 238 read timeouts name that. Confirmations run in a class that is never throttled, but no run without the change had that schedule, so its part is unknown.
