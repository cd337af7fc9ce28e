# Four designs that were held back, and are now merged

**All four designs are now merged.** Each had failed an existing check, or depended on one that had. This is what changed before the merge.

| Design | What changed |
|---|---|
| [Unconfirmed replicas](returning-node.md) | A replica pulls only what the other voters have applied since its disk was last complete, instead of comparing all unrepaired data. An idle tablet costs one round trip. The fault harness passed three of three runs with realistic power losses. The older evidence stays, because RF 1 and floor `ONE` need it |
| [The metadata quorum](metadata-history.md), the [start without etcd](start-without-etcd.md) and [explicit creation](explicit-cluster-creation.md) | Tablet records need no quorum, so a tablet commit calls no other node; a source that restarts during a move is unconfirmed instead. `replaces` works for either of two nodes at RF 2. `APausedNodeDelaysNoOtherMove/1` passes, but its old failure was not diagnosed. Of the older defences, only three rules for full disks were deleted. A scale-out was not measured |
| [The backup catalog](backup-catalog.md) | A shard releases a file that the store already has without waiting for the other captures |
| [Whole writes](whole-writes.md) | A profile refuted the suspicion below: the catch-up's source holds little memory, and the peak is in the coordinators' results and requests |

The [open problems](open-problems.md) have what remains of each. The rest of this entry is the record from the time when they were held back.

## Why they were held back

Each ends known losses or wrong answers, and passes its own simulated tests. Three failed a check that existed before them, and the fourth depends on one of those.
A test keeps its limits and timing, so the designs wait until the system meets them. Their code comes with its own journal entries, named below.

| Design | Ends | Why it waits | Next step |
|---|---|---|---|
| Unconfirmed replicas (`returning-node.md`): after a power loss, a replica's reads count only once it has compared its unrepaired data with the other voters | K18, but for five narrow cases found by reading; rollback-damaged-parent-stuck | With realistic power losses, the fault harness had 185 read timeouts; the first came when a node was killed 7 s after all had lost power. Confirmation took 12 to 16 s for 115 MB on each node, and the harness allows 3 s. It also deletes none of the older evidence | Compare only the data of the outage, or of the last seconds if the peers' saved positions agree |
| A quorum of nodes for each change of the metadata, a start without etcd, and explicit creation of a cluster (`metadata-history.md`) | K21, K83, L19, K85 with `--config`, and the losses after unsaved moves and merges | A start without etcd relies on the first design to notice a rollback. Every tablet commit calls every node, which was not measured on a scale-out. Two nodes at RF 2 can neither add nor remove a node once the first is dead. A review found two holes in the argument for tablet records. With all designs merged, `APausedNodeDelaysNoOtherMove/1` failed, for an unknown reason | Measure it with the scale model. Delete the seven older defences, which it leaves in place |
| A catalog for each backup location, by Paxos over PUT and LIST (`backup-catalog.md`) | K16, K134, and waits for another cluster's backup | An incremental backup keeps files that are already stored pinned until its captures end, and keeps their spare pins. The simulator's check of P6 failed in all 20 batches, and passed once it was narrowed | Release those pins at once, and restore the check |
| Whole writes (`whole-writes.md`): a lagging replica pulls the difference in a partition atomically, as files if necessary | Most of K35, and large-static-row-blocks-repair | See below | Profile the memory of a catch-up's source, which now reads all newer files |

## The memory of whole writes

`test_write_overload.py` limits a node to 512 MiB. These are the peaks of the fullest node, in MiB. The runs were side by side, and not alternately.

| Code | Cores | Peaks |
|---|---|---|
| 5dcc646, before this work | 3; 2 | 434; 405, 432, 441 |
| With whole writes and full pages | 3 | 513 and 514, where the test stops; 463 |
| The same | 2 | 472 to 561 in five runs |
| The same without the background throttle | 2 | 481 to 529 in five runs |
| The same with the three changes of the result budget undone | 2 | 467, 482, 496 |
| Without whole writes, full pages, purge marks and the new order of schema statements | 3 | 411, 420, 483, 499 |
| Without whole writes | 3 | 453, 467, 470, 514 |
| Without whole writes | 4 | 432, 446, 468 |
| The same, with the allowances of results limited to twice the budget | 4 | 445, 450, 465; not kept |

Most runs on two and three cores kept their data on tmpfs, and several of every version, the first one too, also failed for a reason that was not examined. The runs on four cores used the disk, and all passed.

The cause is not established. The result budget and the throttle were wrong guesses. The excess appears only on the two nodes that take the writes and are the sources of the catch-up, which points to whole writes.
But the code without them also exceeded the limit once on three cores, and whole writes were not run on four. The test's margin is thin in every version; a hard limit needs one budget for all memory.
