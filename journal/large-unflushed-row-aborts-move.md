# A large unflushed row aborted every move (L12)

**Found by** an independent review of transfers. A simulated move of a 400 KiB row to a node with a smaller commit log confirmed it.

**Cause.** The destination logged each chunk of the source's memtable, and each forwarded write, as one mutation. A chunk has at least a whole row.

**Fix.** The destination cuts a mutation that its log cannot take into cells, as repair does. It serves no read before it has all of them.

**Limit.** A single value above the destination's largest write still aborts the move, until the source has flushed it.

**Test.** `Move.CarriesAnUnflushedRowAboveTheLargestWriteOfTheDestination`.
