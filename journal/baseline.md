# The baseline

**The baseline is commit `276bb43`**: the first that passed lint, every test in release and under ASan+UBSan, the mutants and
`make demo` from a fresh clone. Speed work is compared with it.

Six runs of `make demo` on an otherwise idle 32-core AMD EPYC virtual machine with ext4. They were made at the next commit,
`7df223b`, which changes only how the demo reports a failure. 6 to 8 nodes of 2 shards and 512 MiB, 88.5% full, 20,000 requests/s.

| Figure | Runs | Target |
|---|---|---|
| Missing writes, stale reads, aborts, failed requests | 0 in all | 0 |
| P4, ms | 57, 18, 29, 54, 58, 46 | 250 |
| P5, s | 0.41, 0.44, 0.47, 0.47, 0.48, 0.57 | 2 |
| P6, upload until gone, s | 0.43, 0.45, 0.49, 0.49, 0.50, 0.64 | 1 |
| Peak disk use, % | 89.2, 89.4, 89.3, 89.1, 89.8, 89.2 | 98 |
| Moves | 319, 323, 311, 320, 344, 310 | |
| that overlapped a split compaction, a major compaction, a flush, a backup pin | 12-25, 12-20, 62-75, 176-184 | 1 each |
| New nodes filled, s | 2.1, 2.3, 2.3, 2.7, 2.6, 2.9 | |
| Time to relief, s | 6.0, 6.9, 5.9, 6.6, 6.4, 6.9 | |
| over the floor | 19.9, 17.8, 15.2, 16.2, 16.2, 17.4 | 1.25: **missed** |
| Write p99 before, ms | 3.3, 5.4, 6.8, 5.3, 5.1, 4.1 | |
| worst second during, ms | 32, 31, 39, 52, 43, 254 | 1.5 times: **missed** |
| Read p99 before, ms | 3.4, 5.6, 9.0, 6.4, 5.4, 4.1 | |
| worst second during, ms | 30, 30, 45, 56, 45, 243 | 1.5 times: **missed** |
| Run time, s | 79, 87, 86, 91, 87, 85 | 300 |

**The misses.** 4.5 to 5.0 s of the time to relief is the throttled upload of moved files that the backup holds, which the
scenario forces. Without it the new nodes are full after 2.1 to 2.9 s, process start included, against a floor of 0.3 to 0.4 s.
The moves drop about 2,100 files that no backup holds, and as many that it does, for 700 MiB, so the suspected cost is a
creation and a sync for each small file, on a file system whose journal all eight nodes' logs share. That would explain the
p99 too. Neither has been profiled.

**One unexplained failure.** One of the first twenty runs, on a machine with a load average above 70, failed near the end of the
fill, and its message was lost. The node logs showed no error. The guess is a disk stall beyond the 5 s write timeout. The demo
has kept the cause with its logs since.

**On 2 cores** (`small`, six runs, the machine otherwise busy): 154 to 180 s, no violation, P4 0.03 to 0.25 s, P5 1.3 to 4.2 s,
P6 1.7 to 4.1 s, time to relief 18 to 26 s.

**After rebuild, merge, repair and recovery were added** (`8311a49`), alternately with the baseline: time to relief 30.5, 6.5 and
5.9 s against 6.1, 19.0 and 7.8 s. The host starved the machine in the two slow runs. No difference is measurable.
