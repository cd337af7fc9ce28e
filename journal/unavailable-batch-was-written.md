# N22, L3: an unlogged batch got Unavailable although it was partly written

**Found by** an independent test of batches and write errors.

**How it showed.** With one node down and one full, 20 of 48 rows of batches that got `Unavailable` were readable. Drivers retry
that error, which repeats a list append.

**Cause.** A partition that a full disk refused counted as not written, even if its other replicas had it.

**Fix.** The error of a batch combines `may_be_written` of all its partitions.

**Test.** `NonIdempotentWrite.InABatchIsUnavailableOnlyIfNoReplicaHasIt`.
