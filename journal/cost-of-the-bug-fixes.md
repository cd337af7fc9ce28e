# The cost of the bug fixes after release 1a7fe88

**Problem.** About 90 fixes landed between `1a7fe88` and `b12bf5ae`, among them changes to Paxos, purges, admission and the continuous backup, and none was timed.

**Result.** No figure got worse beyond the noise. The noise is large, so a loss of under about 10% would not show.

Both commits ran alternately on a 32-core AMD EPYC virtual machine, three times each, with five cases at once on separate CPUs. Each cell lists the runs in order.
The machine's CPUs waited for their host for 20, 292 and 3 s in the runs of the release, and for 91, 8 and 31 s in the others. The figures follow that wait rather than the commit.
No request failed. Every row was read back, except those of the conditional writes, the counters and the TTL table.

| Case | Figure | `1a7fe88` | `b12bf5ae` |
|---|---|---|---|
| `writes --disk nvme --nodes 3` | Peak, thousand writes/s for each core | 37.4, 34.6, 41.8 | 34.1, 40.4, 35.5 |
| | The same without routing | 31.2, 35.7, 42.2 | 33.3, 39.6, 35.5 |
| | CPU for a write at the peak, µs | 26.6, 28.1, 24.0 | 28.9, 24.8, 28.0 |
| | CPU for a write at the reference load, µs | 245, 193, 248 | 217, 249, 246 |
| | p99 at that load, ms | 4.2, 9.0, 2.6 | 6.2, 3.0, 3.8 |
| `writes --disk memory`, 24 nodes, one run alone | Peak with routing; without, thousands for each core | 31.3; 20.0 | 32.8; 20.8 |
| | CPU at the reference load, µs; p99, ms | 292; 3.8 | 310; 2.4 |
| `tools.bench --only writes --scale 0.2` | Peak of 3 nodes of 2 cores, thousand writes/s | 349, 341, 393 | 326, 357, 344 |
| | CPU for a write, µs | 16.5, 16.2, 14.7 | 17.4, 16.2, 16.9 |
| | p99 at 17,000 writes/s, ms | 3.4, 7.0, 2.6 | 5.5, 2.3, 3.5 |
| `tools.bench --only size reads --scale 0.4` | Latest positions for each CPU second, cached, thousands | 12.1, 11.8, 12.7 | 12.5, 14.4, 12.3 |
| | The same, uncached | 5.0, 5.2, 5.4 | 5.1, 5.6, 5.5 |
| | 1,000-row reads for each CPU second, cached | 615, 618, 731 | 656, 689, 650 |
| | The same, uncached | 582, 585, 636 | 592, 607, 598 |
| | Bytes for a row | 8.3 | 8.3 |
| `average compaction --rows 5000000` | `avg`, million rows for each CPU second | 30.9, 27.8, 35.1 | 27.9, 43.2, 31.2 |
| | Compaction, MB for each CPU second | 55, 48, 73 | 55, 69, 58 |
| `scan --disk nvme --nodes 3 --seconds 10 --shard-mib 4096` | Goodput | 0.71, 0.60, 0.60 | 0.61, 0.57, 0.63 |
| | Write p99 of the median second, over the steady one | 3.1, 1.4, 2.3 | 2.3, 2.4, 2.2 |
| `backup --disk nvme --nodes 3 --added-nodes 1` | Relief over the floor | 1.21, 1.17, 1.22 | 1.19, 1.18, 1.16 |
| | Write p99 of the median second, ms | 6.3, 8.3, 6.6 | 7.2, 6.2, 8.6 |
| `tools/transactions`, 3 nodes of one core, `nvme`, 10 s | `IF NOT EXISTS` from 256 clients, thousands/s | 16.5, 14.8, 17.6 | 15.6, 16.6, 16.9 |
| | CPU for each, µs | 170, 176, 160 | 178, 170, 167 |
| | `IF EXISTS` on one key from 64 clients, thousands/s | 7.1, 5.2, 8.0 | 6.2, 7.9, 6.9 |
| | CPU for each, µs | 128, 150, 114 | 146, 115, 129 |
| | Increments of one counter from 64 clients, thousands/s | 7.5, 5.8, 8.7 | 6.7, 8.5, 7.5 |
| | CPU for each, µs | 125, 138, 112 | 133, 114, 124 |
| A continuous backup of those nodes to a directory on tmpfs | p99 at 6,250 writes/s before `enable`, ms | 2.3, 7.5, 1.9 | 5.1, 2.3, 3.3 |
| | After the base backup | 4.4, 5.4, 3.9 | 3.9, 3.6, 4.3 |
| | p99 at 45,000 writes/s before `enable`, ms | 5.0, 12.8, 3.6 | 7.7, 3.2, 4.9 |
| | After the base backup | 5.7, 11.3, 4.4 | 5.9, 5.1, 5.4 |
| | CPU for a write at that rate before `enable`, µs | 55, 46, 56 | 52, 56, 55 |
| | After the base backup | 58, 51, 56 | 59, 59, 60 |
| `check_ttl_steady_state payloads --window-seconds 1 --periods 2` | Highest unexpired data, % of the disk | 85.2, 85.2, 84.8 | 84.9, 85.3, 85.1 |
| | Highest use, % | 88.5, 88.4, 88.1 | 88.3, **94.0**, 88.4 |
| | Highest use above the unexpired data, points | 3.9, 4.0, **7.1** | **10.4**, 3.7, 3.7 |

**The TTL check exited with 1 in all six runs.** They had a tenth of its default length. Its calibration then filled the disks to only 85%, and the check requires that the level never falls
below 84%; that is the likely reason, since the lowest level was not recorded. The excesses of 7.1 and 10.4 points came in the first seconds of the final scale-out, once for each commit; 7.3 points of the second were files that were being deleted. The cause of
the 94.0% was not recorded. The stopped node returns after 17 s in such a run, with its data unexpired, so its catch-up is the likely one. Before the scale-out both commits use 3.3 points above the unexpired data: 2.4 of log,
and 0.9 of expired rows. So the fixes to purges cost a TTL table no space at this size. The table has no deletions.
