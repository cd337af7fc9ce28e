# A move waited 3.3 s for a cancelled compaction

**Problem.** On [80 machines](where-the-time-goes.md), the longest wait of P4 was 3.3 s, against a target of 250 ms. The run did not record what the compaction waited for. The code had two waits that ignored the cancellation.

| Wait | Why it can be long | Change | Test in `CloseOrder` |
|---|---|---|---|
| After each step, for all deletions that the shard has begun | A source deletes every replica that it gives away, 1 MiB at a time for the whole node | The cancellation ends it | `RemovalDoesNotWaitForACompactionThatWaitsForDeletions` |
| For its requests in the disk scheduler | Its class has an eighth of the weight of streaming, and a write-back is up to eight requests | During the wait, that shard's flushes and compactions go first | `CancelledCompactionDoesNotWaitBehindTheDiskRequestsOfMoves` |

Without its change, the first test waits for all 3 s of held deletions, and the second for up to 269 ms at 25 MiB/s. The disk queue was the first guess, but the first wait is the likelier cause: the sources had a mean of only 0.08 requests in that queue.

Cancelling the queued requests themselves was rejected: every file operation would need a stop token, and the job must still close its output. The promoted requests keep to the disk's limits, because every move has such a wait, however short.
