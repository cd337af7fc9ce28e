# Requests timed out beside two slow nodes

O62. In [the run on 80 machines](proof-on-positions.md), 197 requests timed out at healthy coordinators, and named a replica on a new or a slow node. Its logs are gone, so a developer reproduced that on one machine,
with a build that logged the phases of every slow request.

## Causes

| Cause | Seen as | Change |
|---|---|---|
| [A convoy at every semaphore](semaphore-convoy.md) | After one full commit log, a slow replica's writes took 4.5 s until the load ended. Reads did the same at their limiter | Waiters are woken ahead |
| A replica's backlog was bounded only in bytes, at about 16,000 small writes for each coordinator | A saturated replica had seconds of writes for which nobody waited. A request whose tablet had a second slow replica, and any read repair, waited behind them | It is also bounded in time |
| Each coordinator probed a slow replica ten times a second, and hedged to it after 50 ms. A replica cannot tell that a read has lost | The replica's read queue was full of those. With 360 coordinators, nearly every read that avoids it is followed by a probe | Both follow its latency |

That these caused the 197 is likely, but not proven. Handoffs held a replica for up to 2.2 s, but no traced timeout began with one. A power loss was not part of these runs.

## The time bound

A destination is skipped once its oldest unanswered call is 500 ms old, and at 125 ms for the next 3 s.

| Question | Choice |
|---|---|
| A call that waits for a handoff | It does not count once a later call has ended, and fewer than four calls are no queue |
| Two slow replicas of a tablet | Neither is skipped. The first version skipped whichever was late; in one run, on two nodes that shared all their tablets, reads then had to repair them, and most seconds had thousands of failures. That run had no control |
| A priority for the writes that the quorum needs | Not built. The others would still have to be dropped, and they share the socket |
| A threshold relative to the least round trip | Not built. So a replica whose every call takes over 125 ms, beside faster ones, stays partly skipped after one long stall |

**Cost.** The slow node misses up to five times as many writes, which it catches up later. Until then they have two copies. A recovered replica gets reads again after up to about 10 s.

## Measurements

`small-rows` with 9 and then 12 nodes of 512 MiB on five cores, at 20,000 requests/s for 30 s. Two old nodes that share no tablet have a twelfth of a core. So has a new one in the third rack, from its sixth second.
The clients use the other nodes. One build had a switch for each change. Its probes did not yet count double towards a recovery.

| Changes | `memory`: failed; longest request, s | `nvme`: the same |
|---|---|---|
| None | 0; 4.7 | 271; 5.1 |
| All | 0, 0; 0.9, 1.9 | 0; 2.1 |
| All but the time bound | 3,443; 7.9 | 25; 7.6 |
| All but the semaphore | 0; 0.7 | 2; 5.9 |
| All but probes and hedges | 0; 0.8 | 2; 5.2 |
| Only the semaphore | | 6,951; 10 |

These are one or two runs of each, and not three: the machine was then busy with other work. In a further run without the time bound the load generator itself starved, and nearly every request failed.
The runs on `memory` read back the load's rows. Of those on `nvme`, only the one without the semaphore completed a read-back, of all rows. There the devices, etcd and the clients shared one core, which saturated.

- The time bound is the gain. The semaphore alone may make this case worse, because a saturated replica then takes more of the work that nobody waits for.
- The semaphore's own case is two nodes with an eighth of a core that share all tablets, so that neither can be skipped. The worst second's write p99 was 524 ms without the fix and 222 with it, and the longest request 1.1 and 0.4 s (one pair of runs).
- Probes and hedges show no clear gain with 9 coordinators. In the simulator, one coordinator sends a replica of 400 ms at most 10 probes and no hedge in 20 s, against 141 and 163.

## What stands in the way

- **The worst second's p99 is 30 to 100 times the steady one,** against a target of 2. About a sixth of these requests need a node that runs for 2 ms in every 24, and whose flushes take 1 to 3 s. Only a placement that gives no tablet two such nodes would change that.
- The tablets of a restored table had exact copy sets: on three racks of three, two nodes shared all their tablets or none. Two saturated nodes of one set can shed nothing.
- A write that a slow replica redirects has waited in its queue, and waits there again.
- With an empty cache, the first reads of tablets with 90 files took up to 2.4 s on a core that three nodes shared. That was not measured again after the semaphore's fix.

## A scale-out at 65% of the peak, with a fault

`busy --disk nvme`, single runs on six cores of a busy machine. No request failed, and every row of the completed runs was read back.

| Fault | 3 to 4 nodes, before these changes: worst write p99, s | 6 to 8 nodes on four cores, after them |
|---|---|---|
| `killed` | 3.5, and growing | 1.0, during the catch-up; 0.05 at the end |
| `paused` | 4.8, and growing | 0.04, but another program had halved the measured peak |
| `slow-cpu` | 4.0, and growing | 2.5, and growing after the fault had ended |
| `slow-disk` | Not run | 0.26 |

**The growing backlogs are open.** With three nodes, the two that take the clients were at 100% of their cores before the event, since reads cost more as files accumulate, and the peak is measured on an empty table.
With six, the recovering node shares its core with a coordinator, which is the likely cause, but was not traced. Neither size is the model's, which needs 32 idle cores.

## Tests

`SlowReplicaWriteTest.ASaturatedReplicaAnswersTheWritesThatNeedItInTime`, `TwoSlowReplicasAreNotSkippedInTurn` and `AShortStallSkipsNoWrite`; `SlowReplicaReadTest.AVerySlowReplicaGetsFewProbesAndHedges`.
