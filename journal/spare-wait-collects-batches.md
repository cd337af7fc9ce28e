# The wait for spare captures collected 15 s of logged batches

**Found by** an independent test of [that wait](missing-spare-capture.md). With one node down and 22 MB/s of logged batches, the leader used up to 1.5 GiB, and the manifest had up to 460 MB.

**Cause.** A backup retains and stores all batches that are logged during its first captures.

**Fix.** The shards report the retained bytes once a second, and the wait ends above 2 MiB.

**Test.** `SpareCapture.IsNotAwaitedWhileLargeBatchesAreLogged` fails without the fix.

**Cost.** One more field in a message between nodes. Under such a load the wait still adds the batches of 1 to 2 s, and a node that is down for longer has no spare captures.
