# A slow shard spent its time on visits of its pins

**Problem.** The ranking of a shard's pins pauses 10 µs for each pin, which assumes a whole core. The backup's leader also had every shard visit all pins ten times a second.
With 4% of a core and 3,000 pins, that leaves the ranking no pause to speak of, in the class that also deletes the moved files.

**Fix.** The ranking pauses 20 times as long as it took, including the wait for its next step, and the leader four times as long as its round of polls. Both pauses end after a second.

**Cost.** On such a shard, the offer of a pin can begin a second later. With both pauses, these functions still had about a tenth of the samples of the slowest node in [`slow-nodes`](slow-nodes-model.md).

**Test.** `PinHandover.AShardWithSlowStepsRanksAndReportsItsPinsLessOften` in `backup_test`.
