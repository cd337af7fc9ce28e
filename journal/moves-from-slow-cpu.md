# Moves from a node that is short of CPU time

**Problem.** In the model's variant [`slow-nodes`](slow-nodes-model.md), a move from the slowest node took 12 to 43 s.

| Step | Seconds | Cause | Change |
|---|---|---|---|
| Until the destination took another voter | 13 to 17 | A source that runs in bursts answers some requests of each interval at once, so its window sees no queue. The destination's link meanwhile relieved the other source of the rack, and then idled | A snapshot says that its shard is short of CPU time. Such a voter sends no files, and its moves get the link first |
| Each snapshot of another voter | 0.2 to 0.9 | A call to the source confirmed again that it had stopped its purges | One confirmation counts for the incarnation |
| The comparison with the source | 14 to 25 | A scan, and then a page for each of at least four ranges, one at a time | Under 256 KiB of unrepaired data are compared as one page |
| The same, as one page | 4 to 30 | The class `streaming` gets about an eighth of 4% of a core, and pages timed out after 10 s | The comparison of a move runs in the class `foreground` at such a source |

**Wrong guess.** I expected that destinations went back to the slow source when its measured limit expired after 2 s, and kept the limit for the transfer. The log showed that there had been no limit yet. That change was removed.

With tablets of 30 KB on nodes that all share one core, the flag only caused comparisons, and `CpuShortage.ScaleOutYieldsToLateWritesAndMakesProgress` failed. So it counts from 1 MiB.

**Test.** `TransferFromSlowCpu.*` in `replica_test`.
