# A move committed to a removed node (N61, L1)

**Found by** an independent test of membership changes and recovery.

**Symptom.** The destination of a move died and was removed during the handoff. The commit arrived later, and the source deleted its copy: 0 of 200 rows
at RF 1. At RF 3 the same race costs one replica.

**Cause.** The commit did not compare the destination's record, and the removal did not compare the tablet's. The drop of a slot had the same gap.

**Fix.** A change that gives a node a vote compares that node's record and writes a key for the node. A drop of a slot requires unchanged node records and
writes one shared key. A removal fails, and checks again, if one of those keys was written after its check.

**Test.** `DepartureTest` in `tests/topology/departure_test.cc`, at RF 3.

**Rejected.** Counting a pending move as committed in the check misses a move that begins and ends after it. One shared key for all moves would
keep a removal from committing in a busy cluster.

**Cost.** One more comparison and one more write in the commit of a move. One listing of the nodes for each batch that drops slots.
