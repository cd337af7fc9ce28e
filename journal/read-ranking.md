# Reads and a slow replica

**Problem.** With one disk at 20 operations/s, read p99 at the other nodes was 4.3 s and 1,038 requests failed. Reads chose replicas at random,
and waited for the repair of whichever had responded. A slow disk serves cached reads quickly, lacks recent writes, and so attracts repairs.

| Question | Options | Choice |
|---|---|---|
| Ranking | Strictly by latency; latency times a random factor | The second, with a floor of 1 ms, so that healthy replicas share the reads. A replica that misses writes or fails a repair counts as six times slower |
| Recovery of a replica that gets no reads | Let its latency decay; probe it | An extra read of one row every 100 ms. With decay, a client would pay for each trial |
| A late repair | Write the whole result to a third replica; read from that replica first | Read first: it usually has everything, which needs neither a sync nor disk space. It counts only under the round's record version |

With one of six nodes running for 8 ms of every 50, on an 8-core VM at 60% of the peak, the median second's read p99 went from 19.9 to 27.0 ms, the
worst second had 92 ms, and no request failed (one run). The changes were not timed alone.
On a later commit it went from 11.3 to 41.9 ms, with 310 ms at worst, probably because [catch-up](catch-up-and-incremental-repair.md) then ran faster and loaded the other nodes.

The simulator found that one partition's repair can exceed a small log's largest write. It is now split, but only after a refusal, so that an
ordinary repair stays atomic.

## The worst second on 24 nodes

Each fault is now compared with the seconds just before it. In two runs the worst read p99 was 2.1 to 10.7 and 2.4 to 4.6 times the steady one, and without a fault 1.7 and 5.3 times. So the figure mostly shows
spikes that need no fault. In 42 s of healthy load the p99 of a second ranged from 6 to 89 ms, equally for reads and writes. Probes of the disk and of the clients' CPUs stayed within 14 ms. One sampled node had a single
event-loop stall of 33 to 49 ms, and none that used CPU time. One such stall on each of 24 nodes would explain the spikes; whether the host or a kernel worker takes the core is unknown.

With a node dead, these were each tried for five paired seconds: three times the foreground weight, a flush weight of 4, slices of 0.3 ms, no pacing, double pacing, later hedges, and background slices without
preemption. The read p99 was 14 to 52 ms, against 11 unchanged, so none was kept. A profile of a surviving coordinator is flat.
