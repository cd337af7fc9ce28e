# The scale-outs after the work on the tail, beside the releases

The commits ran alternately on a 32-core AMD EPYC virtual machine. No request failed and every row was read back, except where noted.

## Relief from 18 to 24 nodes

`relief --disk nvme`. The CPUs waited for their host for 5, 2 and 1,027 s in the runs of the release, and for 3, at most 239 and 745 s in the others.

| Figure | `1a7fe88` | `31cea035` |
|---|---|---|
| Time over the floor | 1.16, 1.13, 1.17 | 1.14, 1.17, 1.21 |
| Steady write p99, ms | 3.2, 3.2, 8.0 | 2.9, 2.9, 7.0 |
| Write p99 of the median second, over that | 1.8, 1.5, 2.6 | 1.9, 1.6, 3.3 |
| Of the worst second, ms | 20, 15, 25 | 18, 21, 48 |
| Of the worst second, over the worst steady one | 5.0, 3.8, 2.7 | 4.8, 5.8, 5.8 |
| Read p99 of the median second, over the steady one | 2.0, 1.6, 2.8 | 2.0, 1.7, 3.7 |
| Of the worst second, over the worst steady one | 5.2, 3.3, 3.1 | 5.2, 7.2, 6.0 |

With healthy nodes, relief has not changed. **The worst second may be worse:** it was in the two pairs with a contended host, and not in the quiet pair.

## Beside `276bb43`

That server ran under an earlier, simpler script of the model: 3 nodes join 9 with disks of 1 GiB on tmpfs. Both commits ran at once on 16 CPUs each, twice, with the CPUs swapped.

| Figure | `276bb43` | `31cea035` |
|---|---|---|
| Time over the floor | 1.18, 1.23 | 1.17, 1.23 |
| Write p99, ms: steady; median second; worst second | 5.0; 19; 28, and 11; 27; 40 | 1.5; 2.8; 4.1, and 1.3; 9.3; 18 |
| Read p99, likewise | 5.3; 18; 22, and 11; 27; 41 | 2.5; 3.1; 4.1, and 2.5; 10; 18 |

## The hard cases

One pair of runs on a quiet host, with the [manual's arguments](../docs/reference/performance.md). All but `relief` ran four at a time.

| Case | Figure | `1a7fe88` | `7911235c` |
|---|---|---|---|
| `slow-nodes`; a time limit of 355 s ended both read-backs | Time over the floor | No relief after 7.65 | 2.46 |
| | Longest time until moved files were free; from an upload to the deletion, s | 157; 5.4 | 35; 3.8 |
| `backup-slow-source`, 3 nodes and 1 | Time over the floor | 8.56 | 1.90 |
| | Longest time until moved files were free, s | 9.7 | 5.8 |
| | Write p99, ms: steady; median second | 4.5; 49 | 2.3; 49 |
| `dense`, 3 nodes and 1 | Time over the floor | 5.25 | 3.93 |
| `relief --disk shared` | Time over the floor; write p99 of the worst second, ms | 1.14; 20 | 1.18; 38 |
| `backfill`; `scan` | Goodput | 0.47; 0.48 | 0.52; 0.66 |
| `writes --nodes 3` | CPU for a write at the reference load, µs; p99, ms | 268; 2.9 | 280; 3.0 |
| | Peak writes/s for each core | 38,300 | 48,400 |

The last row and the scans show no gain: the other cases were in different phases, and the release's scans reached [0.60 to 0.71](cost-of-the-bug-fixes.md) in other runs.

## Unexplained

Alone on the machine, `d0144e66` served 19,500 cached and 5,470 uncached latest positions for each CPU second. An [earlier commit](earlier-performance-figures.md#three-nodes) had 25,500 and 18,500 on a machine of 8 cores.
`1a7fe88` has the same uncached rate as today, so the cause is the machine or an older change. The two were not run side by side.
