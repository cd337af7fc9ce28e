# Backup: lost, full and slow nodes during a scale-out

## Files of tablets that have left

**Problem.** Two slow machines of 60 had ended their moves at 48 and 60 s, but kept 15% and 8% of their disks for the backup until 74 and 83 s.
A destination copies another replica if the source is slow, and then cannot adopt the source's pins. That this was their cause is an inference; the scale model shows it.

| Option | Verdict |
|---|---|
| Make the capture the spare one, and upload the other two first | Built first. No gain: a shard has one [replica group](replica-groups.md), so each of its two peers must upload as much as it would have, under the same limit |
| Release the pins at once | The fastest, but the loss of either peer would fail the backup, just when nodes are stressed |
| Keep only the unrepaired files | Needs partial captures, and gains nothing without a recent repair |
| The destination pins both other captures, and the source releases its own | Chosen. Every needed file is then on two nodes. The destination has one capture already, and fetches the other from a fast node |

It needs one replica in each of three racks, because pins stay in their rack, and the two pins of a file can then never meet on one node.
The destination takes copies only while they hold under 15% of its disk, so that its moves still fit.

In the simulator the source is free within 3 s of its moves while no upload progresses. The gain in time to relief was not measured. One run of the model with 3 + 3 nodes on six shared cores
restored every row, and was bounded by its moves, which took 8 s to leave the slow source.

## One node lost and another full

The full node dropped its pins, although its rack had an empty node: that refused copies because it was receiving moves. Above 92% a copy now goes before moves, and does not wait 3 s.
A full node then loses nothing, and the lost one is a single fault. Without any node that has room, the two faults still leave one capture, and the backup fails if rows were overwritten.
Starting again with a later snapshot would complete, but could contain a deletion that the operator made after `preparing`.

## Finding a loss

The leader compared the captures with the store only after all uploads. Its review of the pins now sets a bit for each file, and a file without a pin before a listing, and without an object in it, is lost.
Its capture trades places with the spare one. A wrong verdict costs only an upload, so 10 s without an answer suffice.
In the simulator the spare uploads begin within 15 s of a crash. They began 60 s after the end of all other uploads.

## `preparing`

A round waited for its slowest node, and a hung one cost a timeout of 10 s, then the 15 s for spare captures. Both now end 15 s after most nodes are done, or after as long again as those needed.
No wait at all would leave a slow node's tablets without spare captures. A node that is down still gets the whole 15 s. The 30 s at 80 nodes were not measured again.

## A restore's new leader

It asked for each replica in turn, also the complete ones, two for each node at a time. Behind its own saturated link only its local calls were fast. It also compared the free space with all
replicas, including those that already used it, and could then merge instead of adopt. Each shard now lists its complete replicas in one call, and the reported bytes never fall.
