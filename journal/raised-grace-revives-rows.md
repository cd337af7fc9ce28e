# A raised grace period let writes pass under purgeable tombstones (B4)

**Found** by an independent test of purges. `gc_grace_seconds` of a table with a default TTL was raised for an import, as the manual advises. 100 older versions of deleted rows were acknowledged, and appeared after a compaction.

**Cause.** A replica keeps the lifetime horizon that it computed with the old grace period. The check of backdated writes computed its own with the new one, and so took the tombstones for safe.

**Fix.** A raise stores the horizon of the old grace period in `TableRecord::earlier_purge_limit`, and the check uses the later of the two (`get_lifetime_purge_bound()`). The time is taken before the commit, while replicas read the old
value until the commit. So the limit has a second of margin, and is raised again before the statement returns if the commit took longer. Before format version 5 a raise leaves no trace, so every tombstone from before that version's activation counts as due.

**Rejected.** Lowering the replicas' horizons: one that is cut off from etcd, or has already purged, would differ from the quorum that answers. Storing the least grace period ever: it would shorten the grace period of later deletions for good.

**Test.** `BackdatedWrite.IsRefusedAfterTheGracePeriodWasRaised`.

**Cost.** A raise needs the cluster time. A write that is older than the default TTL, and that a tombstone from before an upgrade hides, gets `Invalid` where it was acknowledged and hidden.

**Forks.** If the branch with the shorter grace period lost the merge of a forked etcd, that was a raise without a limit (found by reading). The merge now sets one, with 10 minutes for the rest of `metadata rebuild`.
The margin costs nothing but `Invalid` for writes that a slightly younger tombstone hides. The test is `BranchMerger.KeepsThePurgeBoundOfTheBranchWithTheShorterGracePeriod`.
