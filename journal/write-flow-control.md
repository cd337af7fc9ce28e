# A quorum does not wait for its slowest member

**Problem.** One counter held the backlog of all replicas, and above 4 MiB every write waited for every replica that answered
heartbeats. A full replica delayed each write by up to a second and answered heartbeats at once, so with one node at 96% a scale-out made
1.5 million of 1.6 million writes time out. Separately, at twice the peak rate under 1% of the writes succeeded.

## Credit

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| What counts | Only writes whose client already has its answer | All bytes in flight: one large write would use the credit of three healthy replicas |
| How much | A shard has credit while its backlog is below the unused part of one pool | A fixed amount, which is unbounded with 1,280 peers or too small with two |
| No quorum has credit | The write goes to as many replicas as it needs, and counts against the client's admission | Failing it, which refuses writes that would succeed |
| A full replica | Refuses at once, and says whether it expects space. The coordinator retries only if its quorum needs it | Waiting on the replica, which holds memory for writes that nobody needs |
| A write that must wait for a handoff | Is deferred, and repeated in a batch for its tablet | A second verb for single writes, which doubled the code of three layers |

With one of three nodes at 96% and 40,000 writes/s during a scale-out, no write failed; the p99 was 21 to 36 ms before and 25 to 43 ms during it, on
a loaded machine.

On an idle 32-core machine, 24 nodes of one shard took 17,000 writes/s for each core, with the clients on 23 of them, while the other node had each
fault for 6 s. No write failed. The table has the median and the worst one-second p99 in ms, of two runs. The steady p99 is higher than at the
closed-loop peak, for an unknown reason, so it could hide a smaller effect. A slow disk was tested only in the simulator.

| Steady, twice | Paused | A tenth of its core | 10% packet loss | Dead |
|---|---|---|---|---|
| 16, 58; 19, 21 | 25, 66 | 25, 54 | 21, 51 | 22, 28 |
| 35, 49; 43, 55 | 27, 39 | 39, 47 | 40, 91 | 40, 70 |

## Overload

The server stopped reading a busy connection, so the queue grew in the client until every request expired. Now a connection that has been
backlogged for a second gets a pre-encoded `Overloaded` for each statement, without decoding it, while the shard has over 1,024 in flight.

- A latency target, as in CoDel, was rejected: a slow disk would make it refuse closed-loop clients. The queue's age is not visible either,
  since most of it is in the client.
- A shard that is short of CPU keeps its queue in the socket. So a read buffer grows while reads fill it.
- Requests above about 12 KiB exhaust the memory before that count, and are only slowed down.

The first version still collapsed, to 12,600 of 141,000 writes/s. The guess was that refusals were slow behind 4,000 admitted requests; admitting
1,024 changed nothing. The profile showed the load generator at 100% of its one core: it fell 10 s behind its schedule, and then sent only expired
requests. It now interleaves requests with responses, which gave 131,000 of 142,000 at a lag of 9 s, and fails a request that is late by half of its
timeout without sending it. A test with one generator thread therefore says little about the server.

On an idle machine, with 3 nodes of 2 shards and seven generator threads, one run: the peak was 496,000 writes/s on empty tables, and 394,000 and 389,000 after
the two overloads. At 992,000 offered, 413,000 succeeded, and the p99 of all responses was 46 ms. At 2,480,000 offered, 357,000 succeeded, and responses were a second late.

## What failed

- A batch logged the writes that fitted, and waited for space for the rest. In a log of 128 KiB the logged part held the segments for which the rest
  waited. A batch now waits as a whole.
- A backlog was charged one copy of each write. Under a flood of large writes, with the catch-up that skipping causes, a node passed 512 MiB. With four copies
  charged, and one catch-up page read at a time, the peak is 488 MiB, against 483 before flow control. The two were not measured apart.
- With round trips of 500 ms, requests failed with `Unavailable` although no node was down: a first connection, or a heartbeat, took longer than the fixed
  250 ms. A peer now gets four times its recent round trips in addition, and a first connection attempt counts as responsive until it fails.

## A guaranteed credit, and quick refusals

The writes in flight can all become one slow shard's backlog at once, which left no credit for any other. Each destination now has a guaranteed part of the pool, and one that
was just skipped takes a fifth of it instead of half. This was found by reasoning, and [changed no measured result](catch-up-by-files.md).

| When no quorum has credit | Verdict |
|---|---|
| Refuse every write | Rejected. Four writes of 1 MiB use up a credit, so a short stall of a disk would fail a client with a few requests in flight |
| Count any replica that is silent for a second as without credit | Rejected for the same reason |
| Refuse if the needed replica has acknowledged nothing for 250 ms and 1,024 writes already wait | Chosen. The refusal takes no round trip, and nothing is written |

A coordinator that is itself short of CPU still absorbs a burst for one second before it refuses. From then on its answers are quick: at twice the peak on three cores, the p99 of all
responses was 40 to 48 ms.

On six nodes of the 32-core machine (`f72cd63`, one run on a contended host), goodput was 113% of the peak at twice that rate and 84% at five times. Every refusal still costs a read, a frame and a send, and
there were about five for each success; that case was not profiled. Ten minutes later, on the then quiet host, `cb33e49` had a peak of 449,000 writes/s against 332,000, and `writes` had also gained a third. It received only
1.35 and 1.54 times its peak, completed 109% and 123% of it, and had a p99 of 5.7 and 5.9 s.
