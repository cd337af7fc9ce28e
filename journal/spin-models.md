# What the Spin models showed

| Model | States | Mutants, all of which fail |
|---|---|---|
| `handoff.pml` | 28.3 million | 8 |
| `replicas.pml` | 122 million | 9 |
| `group_lifecycle.pml` | 5,169 | 7 |

`replicas.pml` confirms that each of the three rules in `purge-horizon.md` is needed: without the first fence, the second
fence or the redating, the deleted row returns.

**Its first version failed**, and the trace named a rule that the design does not state. A replica is cut off and rebuilt
elsewhere, with a tombstone on its disk. A slow read has already taken the row from a replica that lacked the tombstone. The
old replica, whose fence nobody raises any more, then learns of a later horizon, purges, and answers the second half of that
read with nothing. So *a replica takes a purge horizon only from a record in which it votes*. The code already did that;
it is now mutant 3.

**One mutant did not fail**, in a complete search: counting the acknowledgement of a rebuilding replica. The write is then
on one survivor and on the new replica, which is a quorum again once that votes, and a repeated rebuild copies from both
survivors. It was dropped from the model. The code still does not count such an acknowledgement, because a failed rebuild
discards its replica, which would leave an acknowledged write on one disk.

**Not covered.** One row, one rebuild and one repair. A split or merge is only a new version with an inherited fence and
horizon; the two halves, a change of the replication factor and log replay are left to the simulator.
