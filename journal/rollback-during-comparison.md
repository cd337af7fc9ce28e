# A rollback during a repair or a rebuild (K18)

**Problem.** A [confirmation](returning-node.md) fetches only recent writes, so it does not restore old rows that a repair has sent. The start of a node found a lost repair by comparing each fence with
`repaired_version`. That missed four cases, which the simulator then reproduced with every position erased:

- The node restarts before the repair is published. The repair fences it again, and publishes data as repaired that it lacks.
- A merge keeps the lower `repaired_version` of its halves, and a repair of several tablets publishes their lowest fence.
- A node that starts without etcd compared its fences only with its saved records, which are as old as its disk.
- At RF 4 or 5, a rebuild asked once whether a source was confirmed, and compared it later.

**Decision.** Every rollback is a restart, so work that takes several calls is valid only if one process has served them all. `RestartDetector` asks a node for a random id of its process, before and after.

A repair ends in this order: it raises the second fence, publishes that fence as the tablet's `fence_bounds`, checks the process ids, and publishes the horizon. A node that restarts before the check fails it, and the
repair starts again, up to three times. One that restarts after it finds the bound. A merge keeps the bound of each half, and a start without etcd repeats the comparison with its peer's records.
A rebuild checks each source after its use, unless all voters are sources.

| Option | Why it lost |
|---|---|
| An unconfirmed replica refuses the repair's fence | It can be confirmed before that fence, without the repair's rows |
| The confirmation compares everything after a lost fence | The replica may have been the one through which the repair passed rows to the others. It also races with their purge |
| Boot counts as conditions of the last transaction | A node that starts without etcd has not raised its count |
| Publish `repaired_version` before the check, and take it back after a failure | The coordinator can crash in between |

**Cost.** A repair has four changes of the record instead of three, and two more calls to each node. A record grows by about 10 bytes. A restart of a source at RF 4 or 5 repeats the rebuild with the files that it has.
All of this needs format version 4, except for the start without etcd.

**Tests.** `InterruptedComparisonTest`.
