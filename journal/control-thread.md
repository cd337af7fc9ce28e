# The control thread, and the first plan at 1,000 nodes

**Problem.** At 80 nodes the leader's first shard used 60% of a core where the others used 37% ([where-the-time-goes](where-the-time-goes.md)). The difference matches the planner's limit of
a quarter of a core. At 1,000 nodes the first plan took 2.0 s, against a target of 1 s.

## Where the planner runs

| Option | Verdict |
|---|---|
| A shard without replicas, with its own view, etcd client and RPC service | Not built. It would take the backup's leader too, but needs a further address in the protocol and a copy of every service |
| The existing thread for blocking calls | It cannot interleave, so `tabletdb plan` would stop the balancer for its whole preview |
| **One more event loop, reached with `run_on`** | Chosen. The planner was a coroutine over immutable values already. In the simulator it is one more executor, which a test can pause |

A thread is not automatically better than a task: the kernel preempts after milliseconds, and the event loop after 25 µs. So the control thread calls `sched_yield` after each of its slices.
`SCHED_IDLE` was not tried, since it gets 0.3% of a busy core, and relief at the peak needs plans.

`planner_benchmark --nodes 240 --tables 4 --load 37` and `--load 90`, with 393,216 replicas. A synthetic request arrives every 200 µs. The figures are the p99 of its delay during the first plan and
the duration of that plan, from single runs on reserved cores of a busy machine with Linux 7.3.

| Cores; load of the shard | On the shard | Thread that does not yield | Thread that yields |
|---|---|---|---|
| 2; 37% | 4.2 ms; 422 ms | 0.09 ms; 220 ms | 0.11 ms; 219 ms |
| 2; 90% | 257 ms; 957 ms (57 ms without a plan in that run) | 0.06 ms; 232 ms | 0.06 ms; 189 ms |
| 1; 37% | 5.6 ms; 703 ms | 3.5 ms, with a median of 0.9; 1,247 ms | 3.0 ms, with a median of 0.04; 565 ms |
| 1; 90% | 155 ms; 553 ms | 176 ms; 393 ms | 46 ms; 2,624 ms |

The cost is in the last row: without any idle core a plan takes five times as long as before.

**What stays on the shard.** The polls of the loads, the commits, and the leader of a backup. The last one alternates short steps with calls and file I/O, which belong to a shard, so no part
of it is a long pure function. Its longest stall is under 10 ms with 2.4 million files ([backup-leader-memory](backup-leader-memory.md)).

## The first plan

I expected the search for new destinations among 250 nodes. The profile had 44% of all samples on one load: the first read of a tablet's model. Up to 32 correction sweeps visited
every tablet in random order, although nearly all their nodes had nothing left to send. A sweep now leaves a replica group as soon as none of its shards can send even its smallest tablet,
and prefetches the next tablets. The schedule of 393,268 moves has the same hash as before.

On a busy machine that took the first plan from 5.6 s to 1.9 and 2.2 s in single runs (the old planner took 2.7 s once, when the machine was less busy), where later plans took 1.1 to 1.4 s. The profile is now flat, and mostly misses of the cache and the TLB.
Huge pages (`MIMALLOC_ALLOW_LARGE_OS_PAGES=1`) gave 13 to 32% in one run. They were left off, because they apply to all memory of a node.

## Runs on a VM with 32 cores

All ran at commit e524a8d, on AMD EPYC cores with nothing else in the VM.

- `planner_benchmark --plans 3`, three times on 4 cores: second plans took 613 to 731 ms, and third plans 599 to 773 ms. The script truncated the output and lost the first plan's line, so the target of 1 s is still unchecked.
- `80-nodes --no-verify`, once, from 60 to 81 nodes: the median link was full after 1.9 s and the last after 4.8 s, which misses the target of 2 s. The scale-out took 16.7 s against a floor of 9.8 s,
  and disk use went from 88.2% to at most 88.8%. `write_median_ratio` was 8.6. The VM's CPUs waited 1,744 s for their host and ran for 3,087 s, so the run does not separate the product's delay from the host's.
  The script's timeout of 190 s ended the process after it had printed these figures. No data was read back.
- `240-nodes --no-verify`, once: the script's timeout of 69 s ended it while it was filling the disks, so there are no figures. Filling and settling take two minutes even for `80-nodes`.
