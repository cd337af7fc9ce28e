# On a very slow core, a backfill fails another client (O70, O89)

**Found by** a test in the simulator, which was deleted because it never passed, and then came back as an expected failure.

**How it showed.** All nodes share one core, on which a step takes 400 µs, so an idle write takes 126 ms. Beside a backfill of 20,000 writes, another client's first four writes took 4.4, 4.1, 6.2 and 8.9 s, and the fifth failed because the node had lost the cluster time.

**Cause.** A client was protected for a second from the *start* of its last request. The other client has one write in flight, and that took longer. So the backfill regained normal priority for most of each write, and filled
the run queue with up to 2,000 requests. The longer a write took, the smaller was its protected part.

**A wrong guess** was the concurrency limit, which does not fall on a shard that shares its core. Halving it, down to 60 writes, while timers were over 50 ms late left the latencies within 3%.

**Fix.** The protection lasts while the client has a request on the shard, and a second longer. It still ends a second after the client has exceeded its share, or has had a backlog for 2 s.

**Cost.** A client whose request stalls, as for a tablet without a quorum, keeps a client above its share at low priority meanwhile. That one still gets all the time that no other needs.

**Tests.** `Overload.BackfillOnAVerySlowCoreFailsNoOtherClient`, with its limits unchanged, and `RequestQueueTest.AClientIsProtectedUntilItsRequestsHaveEnded`. Both fail without the fix.

**What remains.** The first write still waits for the requests that the backfill started while it was alone. On a core that needs over 5 s for 2,000 writes, which is a hundredth of the usual speed, that write can time out.
