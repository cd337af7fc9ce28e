# Replica groups, and a schedule for the planner

**Problem.** A shard's 100 tablets had up to 200 different peer shards, so a large cluster had no writes to batch. Placing new tables on a few
groups is easy. Keeping the groups through a scale-out is not: a tablet moves one replica at a time, and each plan starts only a few moves.

All figures are from model clusters in `tests/balancer`, 88-90% full, with one seed; `--gtest_output=json` shows them. They count peers and bytes,
and say nothing about speed.

## New tables

The least loaded shard takes its present peers while they are below their share. A fixed layout computed from the node list was not built, since
after one scale-out it would differ from where the older tables are.

- Three equal racks give exactly 2 peers. Racks of 26, 27 and 27 nodes gave 3.8, and of 10, 17 and 23 nodes 7.9.
- At first a new peer was the least loaded node. That node often had no shard without a group, and equal loads paired the same nodes again.
  A shard without a group now comes first, and then a node that shares few groups.
- With a choice of racks a shard deliberately varies them (6.5 peers in four racks). A shard whose tablets all have a replica in one rack could
  send nothing to a new node there, and the bytes would have to move twice.

## Scale-out, drain and rebuild

Two designs were built. *Per plan*: each plan picks, among the replicas that may take a route, one that adds few peers. *Schedule*: all
destinations are chosen at once, tablet by tablet, and the leader keeps them; plans decide only the order.

| Mean peers of a shard (most) | Before | Per plan | Schedule |
|---|---|---|---|
| 60 to 80 nodes of 16 shards | 2 | 34.7 (125) | 3.6 (11) |
| 18 to 24 nodes of 1 shard | 3 | 8.1 (14) | 5.1 (9) |
| 18 to 24 nodes of 4 shards | 3.5 | 15.3 (45) | 3.8 (13) |
| The racks gain 3, 2 and 1 nodes | 3.5 | 16.1 (43) | 6.7 (21) |
| Only one rack grows | 3.5 | 11.5 (48) | 6.7 (31) |
| New nodes of three times the size | 3.5 | 13.0 (34) | 3.9 (8) |
| One rack | 3 | 21.7 (60) | 3.5 (10) |
| Four racks | 7.8 | 23.4 (57) | 11.9 (27) |
| RF 2 | 3.9 | 14.8 (35) | 5.6 (14) |
| RF 5 | 15.7 | 38.1 (71) | 21.8 (50) |
| Two of 18 half-full nodes are decommissioned | 3.5 | 10.7 (24) | 4.9 (12) |
| The same two are removed | 3.5 | 11.0 (23) | 4.8 (12) |

In the scale-outs from 18 or 20 nodes both moved 1.000 times the bytes that the new nodes gained, and the fullest node differed by at most
0.3 points. The schedule stays. The per-plan choice remains as the fallback for whatever a schedule leaves (`replica_selector.cc`); without the call
of `schedule_balance` it gives the middle column. This reverses the stateless plans of [balancer-targets](balancer-targets.md): a schedule does
go stale, but every move is checked again when it starts, and drift replaces the schedule. Two changes of leader during a scale-out left 3.9 peers.

**Costs.**

- Rebuild parallelism: a node has 35.6 peer nodes instead of 47.0 at 80 nodes, and 10.2 instead of 12.7 with 4 shards. A node of one shard can have only 2.
- Planning, in single runs on an idle 32-core machine: with 98,304 replicas 46 ms for the first plan and 19-35 ms for later ones. With 1,000 nodes and
  1.6 million replicas the first takes 2.0 s instead of 0.7-0.8 s, which misses its target of 1 s, and later ones 0.6-0.9 s.
  With fewer moves in each plan, that benchmark fell from over 2,000 to 993 moves/s.

**What failed.**

- Filling one destination after another can leave load that the placement rule allows nowhere. With one node that must take a replica of every tablet, another
  stayed 2.5 points too full. The scheduler then tries again in 16 interleaved steps.
- Each shard overshot with a last small tablet, and a node's last shard got the sum of those errors: 7 needless moves between shards at 80 nodes.
  Rounding by the mean tablet left 1, and passing the error on left none.
- A schedule binds a source to a few destinations, so a stalled destination left its sources full. A source that is far more urgent than those of
  another destination now overrides the schedule.

## Regrouping

Local search on the peer count was not built, because it would move a tablet many times. The target layout is computed once, and a move starts
only from a shard that has no deficit to one that has no excess. Some such move always exists.

| From random placement | Peers | Share of the bytes moved |
|---|---|---|
| 24 nodes of 1 shard | 16 to 2.0 | 56% |
| 18 nodes of 4 shards | 47.5 to 2.0 | 56% |
| Racks of 20, 20 and 21 nodes of 1 shard | 40.6 to 4.2 | 61% |
| Four racks | 30 to 6.4 | 53% |
| RF 5 | 67.4 to 10.4 | 55% |

A node of one shard rose by up to 3.1 points meanwhile, which is two tablets. Taking existing replica sets as the new groups produced no acceptable
layout at RF 2 and 5 or with four racks. Tablets now keep their racks, and a new group takes the emptiest nodes.

On real processes, 12 nodes of one shard that `cb33e49` had filled to 86% went from 11 peers to 2.0, with a few writes meanwhile, and every row was read back.

## Moves in flight

A node of 16 shards had 96 incoming moves and now has 12, so they finish in order. When a source's polls fail, its moves stay for 30 s instead of
3 s. Kept at first without an exception, 76 small moves to a paused node held so many tablets that another new node stayed short. A stalled
move is now aborted early if no other tablet can move in its place.

With tablets of 8% of a disk, the scale model left one node 7 points too full for good: its last move would have made the destination slightly
fuller than itself, which the planner forbade. A node that needs relief may now make such a move, if the destination will not need relief.

The exchange of replicas between one node's shards during a rebuild was not reproduced on real processes. The likely cause is that the size of an
unfinished replica is an estimate that changes between reports. Such a node now has no moves between its shards, and a replica that has moved
stays on its shard for a minute.

## On real processes

`cb33e49` filled 18 nodes of one shard in three racks to 85%, which left each with 12 peers. Within 75 s of the upgrade they had 3.2 on average and 6 at most. Six more nodes then joined:
417 moves, all to new nodes, sent 0.98 times a quarter of the live bytes, which count whole blocks. That left 6.7 peers and 13 at most. No request failed, and every row was read back.
Twelve nodes with 7.5 peers were below the threshold, and stayed as they were; their scale-out sent 0.99 times the minimum.

Moves for request load had only run on the planner's model. With eight hot keys on 9 and then 12 nodes (`hot-tablets`), they failed twice:

| Version | Busiest node over the mean, after the scale-out; 90 s later |
|---|---|
| As modelled | 2.02; 2.00. Any move kept a replica in place for five minutes, and a scale-out prefers large tablets, which were the hot ones |
| Only a move for requests does that | 1.51; 1.46. Three hot tablets against one was exactly at the limit for a move |
| The destination may end up to half a tablet's rate below the source's old rate | 1.50; 1.01, and 1.51; 1.01, and 2.0; 1.5. Why the third run stopped halfway is unknown; it was not run past the five minutes |

[Splits and slow nodes also caused moves](catch-up-by-files.md#4-and-5-writes-that-nobody-had-missed) that no load justified.
