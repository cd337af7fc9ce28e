# A semaphore admitted one waiter in each pass through the run queue

Found by a developer who traced [the timeouts beside slow nodes](timeouts-beside-slow-nodes.md) (O62).

**How it showed.** On a node with a twelfth of a core, writes waited 4.5 s for the commit log and then failed, for a minute on end, while only 2 of 16 flushes ran. The node applied 840 of its 8,300 writes a second.
Reads waited 4.5 s for their permit, and then took 0 ms. Flushes, the manifest's checkpoints and the disk scheduler were suspected first, and were not the cause.

**Cause.** A waiter takes its units when it runs, and only then woke its successor, which goes to the end of the run queue. A new request queues behind the waiters. So after one real wait, a semaphore of any capacity admitted
one request in each pass. On a busy shard more than one arrives in a pass, so the queue never ended: a lock convoy. One full commit log, or one burst of cold reads, was enough to start it.
In a large cluster nearly every write is a call of its own, which makes this far more likely than on three nodes.

| Option | Verdict |
|---|---|
| Let a new request overtake the waiters | A large request could starve |
| Hand the units to the waiters at the release | They would be held while those wait for the core, so a mutex would still admit one in each pass |
| Wake all waiters | A release costs as much as the queue is long, and thousands can wait for a stalled disk |
| Each release and each departure wakes four further waiters | Chosen. The number in a pass grows geometrically, the order stays, and at most four wake-ups are wasted each time |

**Test.** `PrimitivesTest.SemaphoreWaitersDoNotAccumulateAfterAStall`. The other entry has the measured gain.
