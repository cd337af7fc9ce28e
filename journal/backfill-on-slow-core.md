# On a very slow core, a backfill fails another client (O70, O89)

**Found by** a test in the simulator, which was deleted because it never passed, and then came back as an expected failure.

**How it showed.** All nodes share one core, on which a step takes 400 µs, so an idle write takes 126 ms. Beside a backfill of 20,000 writes, another client's first four writes took 4.4, 4.1, 6.2 and 8.9 s, and the fifth failed because the node had lost the cluster time.

**Cause.** A client was protected for a second from the *start* of its last request. The other client has one write in flight, and that took longer. So the backfill regained normal priority for most of each write, and filled
the run queue with up to 2,000 requests. The longer a write took, the smaller was its protected part.

**A wrong guess** was the concurrency limit, which does not fall on a shard that shares its core. Halving it, down to 60 writes, while timers were over 50 ms late left the latencies within 3%.

**Fix.** The protection lasts while the client has a request on the shard, and a second longer. It still ends a second after the client has exceeded its share, or has had a backlog for 2 s.

**Cost.** A client whose request stalls, as for a tablet without a quorum, keeps a client above its share at low priority meanwhile. That one still gets all the time that no other needs.

**Tests.** `Overload.BackfillOnAVerySlowCoreFailsNoOtherClient`, with its limits unchanged, and `RequestQueueTest.AClientIsProtectedUntilItsRequestsHaveEnded`. Both fail without the fix.

## The first write

**Found by** CI, after other changes had altered the schedule. The first write had passed narrowly, at 4.4 s, and now failed at 5.4 s: the reader had started 2,000 requests in a few steps, before their client could get low priority, and a pass through the run queue took so long that the node lost the cluster time.

| Tried | Result |
|---|---|
| A started request takes its client's priority again when it first runs | It still failed, at 3.9 s |
| The reader yields when its time slice ends, or every 32 to 128 frames | 0.3 to 2.2 s. But on a faster core the backfill then never has a backlog, keeps its priority, and `BackfillThatSaturatesTheCpuDelaysAnotherClientLittle` fails |
| Every 256 frames | 3.4 to 4.0 s, which is too near the timeout |
| **After 64 frames of one buffer, and after twice as many whenever that pass took under 50 ms** | 1.1 to 1.4 s |

On a usual core a connection's limit soon exceeds its buffer, so its reader stops yielding.

**What remains.** On such a slow core, a backfill on one connection is paced, but gets no low priority, so the other client's writes take ten times as long as alone. Many connections can still start 2,000 requests together.
