# K14: a complete backup left out an unreachable replica

**Found by** a review of the documented limits, and shown by an independent test.

**How it showed.** With `consistency_floor = 'ONE'` and one node down, a complete backup lacked 300 of 300 acknowledged rows.

**Cause.** The backup went on without a replica that had failed for 15 s.

**Fix.** It waits for every voter, as it waits for a majority at the default floor. Its message names the node.

**Test.** `backup_test Backup.CapturesEveryReplicaOfATableWithFloorOne`, which used to expect the omission.

**Cost.** While a node with such a table is down, a backup that includes the table does not complete, and the schedule waits for it. `--keyspace` or `--table` backs up the others.
