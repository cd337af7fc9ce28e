# Runs of the scale model

`python -m tools.bench.model VARIANT` at its defaults, on idle 32-core AMD EPYC virtual machines. [Benchmarks](../docs/testing/bench.md#the-scale-model) defines
the figures. `cb33e49` is release 0.1.0; it ran with `--binary`, under the same tool and load generator. [Another entry](transfer-latency.md) measures each change alone.

## Scale-out and replacement

18 initial nodes of one shard and 2,048 MiB, 87.7-87.9% full. The rows are in the order of the runs. Runs 1 and 2 had one machine and the others a second one,
so only runs 3 to 7 alternate on the same machine. The latency columns have the steady p99 in ms, and then the median and the worst second over it.

| Run | Variant | Commit | Seconds | Over the floor | Freed at half | Fullest disk, % | Writes | Reads | Splits; compactions |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `relief` | `359f778` | 19.3 | 1.23 | 0.505 | 89.4 | 2.70; 33.2, **369** | 2.39; 3.73, **242** | 11; 71 |
| 2 | `slow-source` | `359f778` | 17.8 | 1.14 | 0.472 | 88.5 | 2.75; 3.14, 8.19 | 2.46; 2.29, 3.07 | 10; 66 |
| 3 | `relief` | `cb33e49` | 19.1 | 1.23 | 0.432 | 88.1 | 3.65; 9.61, 13.8 | 3.34; 10.5, 16.3 | 12; 76 |
| 4 | `relief` | `359f778` | 18.0 | 1.15 | 0.471 | 88.3 | 2.77; 3.22, 7.86 | 2.52; 2.52, 4.10 | 11; 71 |
| 5 | `relief` | `cb33e49` | 18.8 | 1.20 | 0.426 | 88.6 | 3.21; 10.6, 14.7 | 3.10; 9.99, 14.9 | 11; 68 |
| 6 | `relief` | `359f778` | 17.2 | 1.10 | 0.475 | 88.4 | 2.61; 3.77, 8.86 | 2.26; 1.57, 2.32 | 10; 69 |
| 7 | `relief` | `cb33e49` | 19.1 | 1.22 | 0.431 | 88.7 | 3.82; 7.90, 13.5 | 3.46; 8.27, 15.3 | 12; 74 |
| 8 | `replace` | `359f778` | 23.5 | 0.996 | | | 2.90; 1.36, 2.26 | 2.52; 1.16, 2.65 | 12; 78 |
| 9 | `backup` | `359f778` | 18.3 | 1.17 | 0.473 | 88.5 | 2.46; 5.55, 16.6 | 2.15; 3.82, 5.19 | 11; 73 |
| 10 | `stalled-store` | `359f778` | 17.7 | 1.13 | 0.478 | 88.3 | 2.64; 3.68, 7.55 | 2.28; 2.39, 4.83 | 11; 35 |
| 11 | `large-tablets` | `359f778` | No result | | | | | | |

In runs 1 to 10, `failed`, `stalls` and `unreachable` were 0, and every row was read back. Runs 9 and 10 also restored their backups and read them back.

- **Run 1 had a write p99 of about 1 s in its worst second, and 90 ms in its median one.** That is far worse than any run of the release. The host withheld only
  4 CPU-seconds, so CPU contention does not explain it. The shared disk is a guess; no logs were kept.
- Run 8 is below 1, so its floor, from the dead node's live bytes, overstates what must be sent. By how much is unknown. Its steady p99 is with the node already dead.
- Run 11 had a timeout of 203 s, of which the fill took 199. The host withheld 325 CPU-seconds during runs 10 and 11 together, 17 during runs 3 and 4, and under 5 otherwise.
- An earlier `relief` exceeded a timeout of 150 s. A whole run takes 150 to 180 s: in run 1, 108 s for the fill and 32 s for reading back. One with a backup takes about 250 s.
- `unequal-racks` and `backup-slow-source` were not run. [The catch-up entry](catch-up-and-incremental-repair.md) has `degraded` and `catch-up`, of an earlier commit.

## With the bounded window

Single runs of `ad04aa5` on one machine, with `--fill-cache`. The load generator now has CPUs of its own, so the latencies are no exact comparison with those above.

| Variant | Seconds | Over the floor | Link bytes over the floor's | Freed at half | Writes | Reads | Splits; compactions | Read back |
|---|---|---|---|---|---|---|---|---|
| `relief` | 18.3 | 1.16 | 1.13 | 0.485 | 2.52; 3.58, 5.92 | 2.34; 2.24, 3.86 | 11; 67 | Yes |
| `backup-slow-source` | 68.1 | 4.33 | 1.22 | 0.979 | 2.52; 10.9, 62.3 | 2.14; 12.8, 40.2 | 41; 277 | Yes, and restored |
| `replace` | 36.4 | 1.55 | 1.08 | | 121; 0.41, 0.89 | 103; 0.42, 0.95 | 24; 136 | No |
| `unequal-racks` | 17.8 | 1.13 | 1.10 | 0.479 | 2.41; 4.08, 7.51 | 2.28; 2.30, 3.11 | 11; 67 | No |
| `backup` | 18.2 | 1.16 | 1.08 | 0.467 | 2.21; 6.43, 13.7 | 1.84; 4.87, 6.33 | 11; 71 | No |
| `slow-source` | 17.7 | 1.13 | 1.09 | 0.469 | 2.49; 4.00, 6.32 | 2.24; 2.36, 4.61 | 10; 68 | No |

`failed`, `stalls` and `unreachable` were 0, and no disk passed 88.8% in a scale-out.

- The host withheld 791 CPU-seconds during `replace`, and at most 9 otherwise, so that row says little.
- The three racks of `unequal-racks` took 1.15, 1.12 and 1.13 times their own floors.
- In `backup-slow-source`, 98% of the bytes were free at half of the time. The slow link needs 52 s for its node's share, which fits pins that cannot be adopted.
- `large-tablets` again has no result: after a fill of 270 s, one node was 374,560 writes behind and did not catch up in 120 s. The variant now has
  3 initial nodes instead of 9. With 9, a new node needs 8 tablets, so no schedule has freed more than 3 at half of the time; a run with tablets of 110 MB gave 0.373.

## With the fill at `ALL`

Single runs on one machine, in this order, of `62c20cd` with `fill_disks` writing at `ALL`, so that no replica falls behind. The measured load still uses `QUORUM`.

| Variant | Seconds | Over the floor | Link bytes over the floor's | Freed at half | Writes | Reads | Splits; compactions | Read back |
|---|---|---|---|---|---|---|---|---|
| `large-tablets` | 105 | 1.03 | 0.986 | 0.482 | 5.73; 0.90, **43.5** | 1.41; 2.49, 12.7 | 7; 134 | No |
| `stalled-store` | 18.9 | 1.21 | 1.14 | 0.521 | 2.41; 6.39, **160** | 2.26; 2.42, **97.4** | 11; 34 | Yes, and restored |
| `replace` | 25.9 | 1.10 | 1.06 | | 4.21; 0.72, 2.86 | 2.36; 1.10, 2.00 | 15; 92 | Yes |

`failed`, `stalls` and `unreachable` were 0, and no disk passed 89.4% in a scale-out. The runs took 354, 356 and 187 s, and the host withheld 0.5, 11 and 2 CPU-seconds.

- After `large-tablets`, the large table had 32 tablets. `tablet moves` listed 45 finished moves of it, of 500 to 613 MB, with a median of 514.
- `stalled-store` misses its target of 1.15, which run 10 met. Its worst second had a write p99 of about 390 ms, and that of `large-tablets` about 250 ms.
  The causes are unknown; no logs were kept.

## Writes

24 nodes of one shard. The commits ran alternately, and the host was contended during the first pair. No request failed.

| Figure | `cb33e49` | `3afc95b` |
|---|---|---|
| Peak writes/s for each core | 18,942; 22,671; 22,929 | 28,855; 38,559; 39,137 |
| The same without routing | 15,637; 17,739; 18,022 | 21,665; 27,334; 26,691 |
| Reference load: CPU for each write, µs | 274; 265; 266 | 238; 234; 233 |
| Reference load: p99, ms | 6.36; 8.91; 5.69 | 5.64; 4.39; 4.65 |
