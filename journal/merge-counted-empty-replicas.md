# A rebuild preferred a branch for its replica without a vote

**Found by** a review of the merge of diverged records.

**Symptom.** The lost branch moved and split a tablet, and the later one began to add a replica. The merged record listed the deleted source and the empty new replica,
but not the one with the data. Shown on the merge alone, not on a cluster.

**Cause.** The choice between branches counted every replica that its own node lists.

**Fix.** It counts only voters.

**Test.** `topology_test BranchMerger.ReplicaWithoutAVoteDoesNotOutweighOneWithData`.
