# A node that missed a step of the clocks lost writes (B17)

**Found by** an independent test with random faults. All clocks stepped forward by 30 s while one node was cut off. After the cut healed, 290 of 1,700 deletions through that node were acknowledged and had no effect.

**Cause.** A node that is cut off keeps its time, so that it can serve tables with the floor `ONE`. It learned of the step only at its next exchange of time, which can be stuck on an old connection for 5 s, while its writes went through.

**Fix.** The knowledge travels with the data. Each connection announces the newest epoch that its node has heard of, ahead of its next request or result. A node that hears of a newer one than its own is not synchronized until it has adopted it.
Two quorums share a replica, so a stale coordinator learns of the step before it has a quorum. The commit wait then fails if the request's stamp is over 0.5 s older than the time at which it began.

| Option | Verdict |
|---|---|
| A node without a majority does not know the time | It would stop time-dependent requests whenever most nodes are down, though their tablets have a quorum |
| Such a node asks its peers after each write | It cannot tell which ones to ask, and waits for the dead ones |
| Distrust the time if the own wall clock has jumped | The node may be cut off from NTP too |
| Step only while all nodes respond | One dead node would prevent a correction for ever |

The epoch is the payload of a heartbeat, which earlier releases ignore, so the fix works between upgraded nodes before the upgrade is finalized.
An epoch that a majority still lacks after 10 s is abandoned. Otherwise a node that stepped, announced that and stopped would leave the whole cluster without a time.

The first version abandoned it after 10 s whatever the reason. An independent check (CX3) let a node hear of the step for 16 s while its own calls were still cut: it resumed its old time, and 210 of 1,182 deletions were lost.
A node without a majority now stays without a time.

The same check found that a round of Paxos kept the timestamp from before its prepare, so 72 of 844 conditional appends were stored before earlier ones (CX4). A round whose epoch has changed now starts again; 0 of 843 were wrong.

**Cost.** One atomic load for each message. A write with a server timestamp that is in flight during a step of the cluster time gets `WriteTimeout`.

**The other uses of the time.** A write with a client timestamp and a TTL that was stamped during the cut expired early by the step, and a deletion lost as much of its grace period. Such a write now gets `WriteTimeout` if the epoch has changed since its stamp.
It needs no commit wait, so it costs one pass over its cells and two atomic loads. Running it again would spare the error, but the server never repeats a write that a replica may have.

`now()` in a conditional write kept the time from before the step (CX4: 263 of 837), or that of an unsynchronized clock. Its keys can depend on that time, so an evaluation in another epoch writes nothing, and the statement starts again. That costs one more round.

**Tests.** `MissedClockStep.*`, `WrongClock.NodeThatHearsOfAStepNeverResumesItsOldTime`, `Server.EpochThatNoSourceHasIsGivenUp`, `Server.ConditionalWriteWhoseRoundLearnsOfAStepIsDatedAfterIt`.
