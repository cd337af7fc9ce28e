# A new node completes the majority that permits a purge by a restored bound

**Found by** an independent test of the fixes for restores of etcd. It was not a regression.

**Symptom.** As in [the restart after a lost raise of the bound](restart-forgets-raised-bound.md), with two of four nodes down. After a fifth node joined,
200 of 200 overwritten values returned, and stayed after a repair. An `ALTER TABLE` also lets values return while the nodes that know of the raise run but are unreachable.

**Cause.** `get_consulted_margin` counts a node that joined after the restore, which cannot know a lost change.

**Fix.** [voter-lifetimes](voter-lifetimes.md). Counting only the nodes that were members at this node's start was rejected, because another restart would defeat it.

**Test.** `ForkedSchema.NodesPurgeNothingAfterANewOneHasJoined`.
