# One cut link stalls a backup

**Found by** an independent test of the operator's tools. The link between the leader and a coordinator of logged batches was cut. In 3 of 3 runs the backup was still `preparing` after 90 s, with an empty `message`. With fewer batches, one failed after 65 s.

**Cause,** from the code. The leader cannot ask that node to keep its batch log entries. It then misses a batch during the captures, and `take_first_captures` repeats them without a limit.

**Open; no fix was tried.** A peer could relay the request, and the wait should name the node.

**Test.** `FirstCapture.DISABLED_NeedsNoLinkFromTheLeaderToACoordinatorOfBatches`, an expected failure.
