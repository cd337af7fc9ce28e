# Three nodes against release 0.1.0

**Problem.** Transfers and the data path were redesigned for large clusters. No figure of a small one should get over 10% worse unweighed.

`tools.bench` ran both versions alternately on idle 8-core VMs, twice. The first series used `6805482` with the two changes of credit and CPU share that followed it, at `--scale 0.4`
(three runs) and 0.2 (two runs). The second used `f72cd63` at 0.2 (three runs). [A table](earlier-performance-figures.md#three-nodes) has the second series, and size and reads from
the first. The load generator had two cores, which it shared with the fourth node. TLS and the 30-minute run were not compared.

| Figure that was over 10% worse in a series | First: current; 0.1.0 | Second: current; 0.1.0 |
|---|---|---|
| Scale-out, s | 8.9; 4.2 | 5.3; 4.3 |
| The same at half of the peak | 15.8; 8.8 | |
| The same with 1 GB on each node | 9.1; 4.8 | |
| Worst p99 after a kill, ms | 33; 12.5 | 48; 12.6 |
| The steady p99 before that kill | 11.7; 5.3 | 10.5; 5.9 |
| Worst p99 during a pause, ms | 36; 13.6 | 24; 38 |
| The steady p99 before that pause | 4.2; 8.0 | 8.8; 7.1 |
| Write p99 at 17,000 writes/s, ms | 2.75; 2.39 | 2.69; 3.67 |
| CPU for a batch of 100 rows, small and large size, µs | 1,025, 638; 830, 583 | |
| CPU to read an element of a large map, µs | 1.29; 0.83 | |
| Backup and restart, s for each million rows | 0.98, 0.23; 0.82, 0.20 | |

- **A scale-out without link limits is slower.** The [receive window](receiver-scheduled-transfers.md) backs off on any delay, which here probably comes from busy cores. It got a floor between the
  series, and the loss fell from 111% to 23%. In return the worst p99 is about 40% lower in both. Accepted: a large cluster is limited by its links, and clients come first.
- **A kill costs clients three to four times the p99.** The likely cause is that the survivors at once [compare the dead coordinator's unfinished writes](catch-up-by-files.md#2-a-stopped-coordinator)
  in all 256 tablets; that was not profiled. Release 0.1.0 compared nothing, so `wait` could return while a replica lacked writes. Accepted for that guarantee: no request fails, and the longest
  latency, 53 to 66 ms, is within the target of 100. Spreading the comparisons over a few seconds was not tried.
- The steady p99 before a kill and before a pause measure the same thing, and disagree, as do the two series for the pause and for 17,000 writes/s. They establish no loss.
- The last three rows have two runs of a few seconds. The ranges overlap, except for small batches, which finished 23% sooner, and for the map, whose small size lost only 5%.
  The map's loss is unexplained, and accepted because the main workload has no maps. A few wall times and the small rebuild were also 15 to 35% worse at one size, but not at the other.
