# The start and the end of a load moved thousands of replicas

**Found by** the second scale-out on 80 machines. With level disks, 411 moves began in the first seconds of the load, and 900 within 2 s just after its end. 14 s later a regrouping of 3,684 replicas began. Together that was as much as the scale-out.

**Cause.** The request rate of a shard is that of its last window of 10 s, and the windows of different shards end at different times. When the load changed, the shards with the busier window exceeded the mean by a quarter,
and the pass for requests exchanged their replicas with those of the others. That code is unchanged since `1a7fe88`. Such exchanges ignore the replica groups, which probably took the peers over the limit for regrouping; they were not counted.

**Fix.** A source counts with the lower rate of its last two windows. The mean and the destinations count with the higher one. Two windows of one shard cover the time of the other's last one.

**Rejected.** Windows that end together would need every poll to be answered at the same time.

**Cost.** A shard that becomes overloaded gets its first move one window later.

**Test.** `RequestPlanner.TheStartAndTheEndOfAnEvenLoadCauseNoMoves` in `balancer_test` had 150 moves on six nodes, and now has none. The run on 80 machines was not repeated.
