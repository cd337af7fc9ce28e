# N20: a batch with an oversized part stayed half applied

**Found by** an independent test of batches and write errors.

**How it showed.** A batch of a small row and an 8 MB row got `Invalid`, and the small row was readable.

**Cause.** Only a replica knew the size of its commit log, so the parts were sent before any was checked.

**Fix.** Each node publishes its limit in its record. A coordinator refuses a write or an unlogged batch before it sends anything
if no quorum takes one of its mutations. A logged batch must fit every node with 128 bytes to spare, because its entry and its
parts can move before a replay.

**Test.** `Server.BatchWithAnOversizedPartWritesNothing`.

**Cost.** The smallest node limits all logged batches. Node records now have format version 2.
