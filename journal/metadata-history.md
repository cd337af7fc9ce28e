# One history of the metadata

**Problem.** A restore of etcd takes the records back, and only a node that saw the lost changes could notice. Nothing ensured that such a node existed, or that anybody asked it.
So nodes that had missed a change could commit a conflicting one, and `metadata rebuild` kept one of two acknowledged changes (K21). A move or merge could delete
replicas although no disk had its record (restart-deletes-unsaved-source, unsaved-merge-loses-rows). Each fix had closed one boot order.

## The rule

*Members* are the nodes that are not removed. A *quorum* is more than half of them, or exactly half with the one whose name sorts first. Any two quorums share a node.
Each node has *known records*: those of its view, and those that peers have sent it. It saves them, and they only ever advance to descendants.

| Step | Before the commit | Before it takes effect |
|---|---|---|
| A change of the cluster, a keyspace or a table | etcd has every such record, and every node record, that a quorum knows | A quorum has saved it, and etcd still has all that this quorum knows. Only then is the statement acknowledged |
| A change of a tablet | No quorum; see Tablets | No quorum |
| A new node, or a new name | As in the first row | As in the first row, with a quorum of the earlier members. Only then does the node answer calls |

One message does all of it (`server/record_exchange.h`). A receiver needs no etcd, so a node that is cut off from etcd still counts. What it is sent does not enter its view,
and nothing acts on it. A failed check freezes the metadata through the existing comparison.

## Why it is safe

Let X and Y be two acknowledged changes of the first row, with the quorums QX and QY of their last steps. Some node n is in both, and answered one round first, say that of X.
n saved X before it answered, so its answer to Y's round, or Y's own known records, include X. Y's coordinator then listed etcd, and found both X and Y in that one state.
A state of etcd is the result of one sequence of commits, so X and Y are on one history. This uses no clock, no revision and no sign of a restore.

Membership changes keep the intersection. A response names every node that the caller lacks, and the caller then counts again. The first addition that a restore loses was saved by a
quorum of the members before it, so every quorum in the restored etcd meets a node that reports it. A removal only shrinks the set, and a removed node is assumed to be stopped. A quorum of the larger
set that has no removed node is more than half of the smaller set, or all of a half that includes its first name.

A node that replaces a lost disk has forgotten what its predecessor saved. So before it answers calls, it compares the schema of enough other nodes to meet every earlier quorum in a surviving node:
more than half of all nodes, or all the others. An accepted loss of a node is the operator's override.

The check before the commit is not needed for that argument. It keeps a second branch from being written at all, unless etcd is restored between a check and its commit.
Such a commit is never acknowledged. The rebuild then keeps the branch that a quorum has, where it used to keep the one in etcd.

`models/record_quorum.pml` checks the first row, with two restores at any time. **It refuted the first implementation,** which listed etcd after the commit only if a peer had reported
other records. A coordinator that already knew X could then commit Y on an etcd that had just lost X, and acknowledge it. That is now mutant 5.

## Tablets

The first version gave tablets the same quorum: a round of all nodes before each commit, and three more with a sync for each move. It was not merged.
That is 96,000 rounds for the reference scale-out, one of them inside each handoff, and it breaks the invariant that a move involves only its participants and etcd.
`APausedNodeDelaysNoOtherMove/1` failed with it. A review also found two holes in its argument: a destination that restarts forgets that it must wait for a quorum, and a new node is not sent the tablets of earlier quorums.

A tablet needs no linear history, because the rebuild merges its branches without a loss. What it needs is that no read is stale before that. Take each change that etcd can lose:

| Lost change | Can the other branch miss a write? |
|---|---|
| A split, a merge or a vote | No. The same nodes hold the slots in both |
| A lower replication factor | No. Every write of the smaller set is on a majority of the larger |
| A higher one | Not after one step, since the majorities intersect. A repair separates two steps, and its fences freeze the metadata on any old replica |
| A rebuild on another node | It follows a removal, which a quorum has, or a replica that has lost its data |
| A move | Only if the source serves again |

A source that has saved its commit freezes the metadata. So one case remains: it crashes between the commit and the save. It has saved the pending move, so it treats that replica like one on a rolled-back disk,
which is [unconfirmed](returning-node.md) until it has been compared with the other voters. That needs nothing of the destination, and nothing of the membership, so both holes are gone. A move calls no other node.

| Option | Why it lost |
|---|---|
| A majority of the tablet's own replicas | The majorities {source, C} and {destination, A} do not intersect, and a restarted destination no longer knows its source |
| The destination waits until the source has saved the commit | A source that dies in its handoff would block the destination's writes, at RF 1 for good |
| The source waits for the destination's answer after a restart | A dead destination would block the source's replica. It would close the case of RF 1 below |

With one replica, nothing can confirm the source. Run 1: it crashes before its commit, and the destination dies. Run 2: it crashes just after, the destination takes writes and dies, and etcd returns to an image of the pending move.
Its disk, etcd and the nodes that run are the same in both. In run 1 it must serve.

## What it replaces

The reconciler's three rules for when a save on a full disk is required. It now has one: a replica is deleted, split or merged only if some node has the record on disk, or its table is dropped.

**It does not replace** the comparison with etcd, the Raft offset, or the record histories and their merge. The first two find a restore when nothing is being changed, which a node needs in order to
see later changes and to stop if it was removed. The others handle tablets, the branches that were never acknowledged, and those of the overrides below.
The gate "no tablet change until half of the nodes have answered" stays for tablets, and the guard's listing for the commits that make no round before them. The code grew.

## Options that lost

| Option | Why |
|---|---|
| A position (revision and hash of the watch), and views that hold only what a majority has saved | This would allow deleting the merge. But every read of etcd would wait for the next heartbeat to become stable, up to 400 ms, also in a move's handoff. Nodes that are cut off from etcd could not count. And a minority could no longer remove dead nodes, for which it needs the merge again |
| A committee of five or seven nodes | Fewer calls, but it needs its own reconfiguration, and three unlucky failures would stop a cluster of 1,000 |
| A strict majority | Stops the metadata in every cluster of two nodes or two racks that loses either half. The tie-break keeps one of the two cases. It uses the name because ids are random |
| Sending the records into the receiver's view | Adds a ninth route by which a view learns, on shard 0 only |

## Cost

A round is one call to every member, and ends when a quorum has answered. A schema change takes two rounds and two listings of the schema, and so does a new node.
Reads and writes of rows take none, except the one write that raises a lifetime bound, and a cluster's first logged batches. Tablets take one only on a node that is too full for its records.
A move gains one local save of the records, before its handoff. No large cluster was run.

**Nodes that are no quorum** change no schema, roles or limits, and admit no new node unless it replaces a lost one. They used to, until they restarted.

## What no node can tell

In each case two runs give the deciding nodes identical observations, and need different results.

**Overrides.** Run 1: of the nodes A, B and C, the first two are destroyed. Run 2: they acknowledged a change while C was down, stopped, and etcd was restored from an image to before it.
C has the same disk, the same etcd and the same silence in both. In run 1 it must be able to go on, and in run 2 any change can conflict. So the decision is the operator's: `node remove`, lowering `consistency_floor` to `ONE`,
lowering a replication factor (without which the last node of two could never remove the other; the first version overlooked that),
and `--accept-rollback` use a quorum if there is one, and go on without it. `--replaces` counts as a removal, and `metadata rebuild --skip-unreachable` gives up what the absent nodes know.
The remaining expected failure of K21 shows the cost: a node that missed a drop lowers the floor alone, and its writes go with the table.
A raise of a lifetime bound goes on too, because a rebuild keeps the higher of two.

**A removed node (N7).** Run 1: R is a member, and its peers are down or unreachable. Run 2: they removed R while it was down or cut off, and then etcd was restored from an image to before that, or R cannot reach etcd.
No message about the removal has reached R, and its etcd has the bytes that it has in run 1. In run 1 R must serve its tables with one replica or `consistency_floor = 'ONE'`, as the manual promises for any partition. In run 2 it must not.
Such a removal needs `--accept-data-loss`, and R can still change no record unless it is part of a quorum of the old members. A restore from a snapshot is visible in the Raft index, and a starting node [uses that](snapshot-restore-detection.md).
A running node could use it too, but it serves in run 2 already before the restore.

**Everything is rolled back (K19).** Run 1: all machines lose power at time t, and return at time u. Run 2: images of etcd and of all disks are taken at t, the cluster goes on and acknowledges writes, and at u all machines start from those images.
From u on, every disk, etcd and every clock are the same in both runs, and the nodes are deterministic in those inputs and their random numbers. So they behave the same. Run 1 must serve the state of t, and run 2 must not.
Only a witness that was not rolled back could tell, and the system has none: clients send no earlier result, and a backup location is not known before it is named, and need not have been written after t.
The same holds for one change if etcd and the disks of all nodes that saved it are rolled back or lost.

## Known gaps

None of these was reproduced.

- An unconfirmed source is confirmed by a voter that does not know the commit. If that voter, the destination and a coordinator keep running without etcd through the restore, and the source's start does not reveal them, both branches of the tablet take writes until the rebuild.
- A node whose file system has no space for the records counts in a quorum, since the work that waits is what frees space. The record is then on fewer disks, and a dropped table's possibly on none.
- A conditional statement that finds nothing to do is acknowledged without a round, although the change that it found may not be confirmed yet.
- A new node that crashes between its registration and the round after it counts from its next start on.
- Two tables of one name can remain if etcd is restored between a check and its commit. The rebuild keeps both, and leaves the name to the one in etcd, which can be the unacknowledged one.
- A lost raise of a purge horizon, or a lost vote of a rebuilt replica, is not saved on a quorum before it is used.

## Tests

`RecordQuorumTest`, and `test_isolated_node_does_not_fork_a_record_of_its_peer` on real processes. The tests of the merge now write their second branch past the quorum, as a delayed commit would.
