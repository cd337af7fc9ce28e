# A TRUNCATE during a rise of the replication factor left the old quorum serving (L2)

**Found by** an independent reading of the code; reproduced in the simulator.

**Symptom.** From factor 1 to 2, the first replica was cut off just before the second became a voter. `TRUNCATE` succeeded without it, and
it then acknowledged a write to the old table, which was lost.

**Cause.** A change could miss one of two replicas, because one of two is no quorum. The stale node still counted one of one.

**Fix.** Until the repair that follows the new slot has raised every fence, the tolerance is that of the smaller slot count.

**Cost.** At factor 2 or 4, `TRUNCATE`, `DROP` and column changes need one more node while such a repair is due.

**Test.** `cql_test Server.TruncateIsRefusedWhileAStaleNodeCanFormTheEarlierQuorum`.
