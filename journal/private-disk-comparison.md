# Private disks: `f406c797` against `f53864a`

**Question.** What do the request queue, the disk scheduler, versioned messages and the copying of blocks gain and cost together? No change was measured alone.

**Result.** Relief is slower in four of six pairs. Splits are three times as fast. The latency ratios show no change beyond the noise, and the cost in peak writes is undecided.

## Setup

A 32-core AMD EPYC virtual machine that ran nothing else. Old and new ran alternately, without a warm-up, under the tools of `f406c797`. Each run executed these arguments of
`python -m tools.bench.model --binary FILE` in order. The four cases of the third line ran at once, on 8 CPUs each.

```sh
relief --disk nvme
relief --disk cloud --shard-mib 1024   # Half of the full size, to save time
split compaction --schema positions untuned --rows 4000000
writes --disk memory                   # Only in the first pair, to save time
```

Every row was read back. `failed`, `stalls` and `unreachable` were 0. **The host was contended:** it withheld over 1,000 CPU-seconds in three of the six runs, in unknown parts of them.

| Run | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|---|---|---|---|---|---|
| CPU-seconds that the host withheld | 32 | **2,300** | 165 | 3 | **1,074** | **1,078** |
| `nvme`: seconds | 18.1 | 59.9 | 25.8 | 20.2 | 17.7 | 25.7 |
| Over the floor | 1.17 | 3.86 | 1.66 | 1.30 | 1.13 | 1.64 |
| Link bytes over the floor's | 1.12 | 1.40 | 1.21 | 1.19 | 1.07 | 1.23 |
| Freed at half | 0.480 | 0.671 | 0.605 | 0.451 | 0.491 | 0.539 |
| Fullest disk, % | 88.0 | 87.9 | 88.0 | 88.0 | 88.8 | 89.0 |
| Splits; compactions | 11; 74 | 35; 672 | 15; 135 | 12; 144 | 10; 73 | 16; 305 |
| Steady p99 of writes; reads, ms | 3.15; 2.92 | 26.2; 19.9 | 2.69; 2.29 | 2.69; 2.36 | 2.90; 2.59 | 7.08; 5.57 |
| Write ratios: median; worst; worst against worst | 2.42; 9.58; 8.00 | 3.44; 5.44; 3.24 | 3.73; 6.44; 3.62 | 3.85; 6.73; 4.72 | 3.93; 24.9; 19.9 | 3.52; 4.41; 3.09 |
| Read ratios | 2.43; 10.6; 8.99 | 4.00; 7.47; 3.74 | 4.20; 8.11; 6.04 | 4.39; 8.33; 5.88 | 3.75; 27.1; 15.1 | 4.33; 7.25; 5.31 |
| `cloud`: seconds | 9.44 | 20.3 | 15.1 | 13.8 | 10.0 | 11.8 |
| Over the floor | 1.22 | 2.58 | 1.93 | 1.77 | 1.24 | 1.51 |
| Link bytes over the floor's | 1.13 | 1.20 | 1.23 | 1.27 | 1.12 | 1.24 |
| Freed at half | 0.448 | 0.786 | 0.611 | 0.522 | 0.455 | 0.475 |
| Fullest disk, % | 88.0 | 88.7 | 88.4 | 88.1 | 91.0 | 88.5 |
| Splits; compactions | 12; 86 | 24; 388 | 19; 184 | 17; 260 | 12; 90 | 14; 196 |
| Steady p99 of writes; reads, ms | 3.44; 2.98 | 5.37; 3.34 | 3.21; 3.08 | 3.31; 2.52 | 10.2; 7.14 | 6.46; 4.49 |
| Write ratios | 6.25; 8.00; 5.00 | 2.39; 5.02; 2.71 | 6.57; 12.6; 8.80 | 7.45; 15.7; 7.84 | 1.85; 3.38; 2.69 | 3.57; 4.06; 2.86 |
| Read ratios | 6.59; 8.70; 7.54 | 3.25; 7.69; 6.22 | 6.51; 13.4; 11.4 | 9.61; 22.9; 17.3 | 2.42; 4.48; 3.75 | 4.91; 6.01; 4.38 |
| MB/s for each core: split of `positions` | 22.0 | 50.2 | 23.8 | 65.0 | 16.6 | 68.0 |
| Its compaction | 22.4 | 22.7 | 23.1 | 36.2 | 13.9 | 36.2 |
| Split of `untuned` | 15.7 | 38.3 | 17.1 | 53.2 | 11.9 | 50.9 |
| Its compaction | 14.5 | 10.8 | 16.9 | 15.8 | 11.6 | 15.1 |
| Peak writes/s for each core: routed; unrouted | 36,519; 24,517 | 28,627; 18,593 | | | | |
| CPU for each write at the peak; at the reference load, µs | 27.1; 295 | 31.9; 285 | | | | |
| Write p99 at the peak; at the reference load, ms | 13.4; 1.06 | 40.1; 2.33 | | | | |

## Interpretation

- The host does not explain all of the loss. New 2 had a quiet host and took 1.30 and 1.77 times the floor, whereas Old 3 had a contended one and took 1.13 and 1.24.
- The old version also has slow runs: Old 2 was slower than New 2 on both disks. So the ranges overlap, and three runs do not establish the size of the loss.
- The new version completes more compactions during the event: 7 to 12 a second against 4 to 5 on `nvme`, and 17 to 19 against 9 to 12 on `cloud`.
- In its slowest runs, 67% and 79% of the bytes were free at half of the time, so relief waited for a tail. The cause was not examined, and no logs were kept.
  Candidates are those compactions, and a disk limit that is learned too low while the host withholds CPU time.
- The lower ratios of New 1 and New 3 are no gain, since their steady p99 was higher.
- The only `writes` run of the new version was part of the most contended run. Its loss of 22% needs a repetition.
- The per-core tables hold only 100 MB (`positions`) and 50 MB (`untuned`) on all replicas, so fixed costs count.
