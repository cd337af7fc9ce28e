# The output of a failed compaction counted as data that stays

`test_full_disks.py::test_compact_fails_for_a_partition_that_exceeds_the_free_space` failed in about one run of seven on busy cores: a disk with 70% of data refused a client's write at 97.5%.

**Cause.** The compaction that cannot succeed grows its working space until the disk is full. Working space counts against no limit, and a write that finds no free byte meanwhile is retried, because the replica expects space.
But the job released its working space when it ended, and its partial output was deleted only afterwards. In between, that output counted as retained, and nothing announced space, so the refusal was final.
The same held for the output and the replaced inputs of a cancelled job. For that time the node also reported a fuller disk to the balancer, and refused incoming moves.

| Option | Verdict |
|---|---|
| The job waits for its deletions | A cancelled job must not hold its group for the deletions of the whole shard, since a move waits for it |
| Expect space while any file is being deleted | The write would be retried, but the retained bytes would stay wrong for the other users |
| Count every file that is being deleted as revocable | Hard links and inputs that refill a job would count twice |
| Each such file keeps its part of the job's working space | Chosen. The retained bytes are exact at every step |

The next user of the reserve now waits for those deletions, which it needed anyway. A deletion that fails gives up its part, so that it cannot block the reserve.

**Test.** `DiskSpace.TheOutputOfAFailedCompactionIsNotRetainedWhileItIsDeleted` holds the deletion.
The test on real processes did not fail in 24 runs of the earlier server. With a further writer at intervals of 2 ms, it failed in 7 of 12 runs before the fix, and in none of 12 after it.
