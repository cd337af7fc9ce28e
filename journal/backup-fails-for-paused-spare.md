# A backup failed although a stopped node still had its pins

**Found by** reading the driver for B65, in which a backup failed during a scale-out with one node paused and another briefly cut off. That run has no script, so this may not be its only cause.

**Cause.** After a failed second capture, the driver returns to its first captures and waits, but it did so only if a node was unreachable at the first loss. If a full disk dropped one capture, and the node with the spare one stopped for a minute afterwards,
the backup failed with "can no longer be captured as it was".

**Fix.** It waits if any round of the replacement has gone on without a shard.

**Test.** `LateCapture.IsDiscardedInFavorOfASpareCaptureWhoseNodeStopsAfterTheLoss` in `backup_test`.
