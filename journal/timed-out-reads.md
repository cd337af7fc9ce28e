# A timed-out read kept running (L11)

**Found by** an independent review of the read path. A simulated slow disk confirmed it: the replica went on reading after its caller had timed out.

**Cause.** Only the wait for a read permit had the call's deadline. Retries of a slow read could so hold all permits of a shard.

**Fix.** The read checks the deadline between its chunks.

**Test.** `ReadDeadline.TimedOutReadStopsReadingTheDisk`.
