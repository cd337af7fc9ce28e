# N21: one entry of the batch log blocked every replay

**Found by** an independent test of batches and write errors.

**How it showed.** After batches that only one node's commit log took, or of exactly the largest size, an unrelated interrupted
batch stayed at 512 of 5,000 rows.

**Cause.** A replay first copies the entry under a new version, which can take one byte more. That write failed, and the first
failure ended the pass.

**Fix.** New entries have a margin (oversized-batch-part.md). A pass goes on after a failure that is not transient, and reports it
at its end. An entry that is too large to copy, from an earlier release or from before the commit logs shrank, is applied where it
is if each of its parts fits. An empty write takes the place of the copy as the proof that no later pass has finished.

**Test.** `BatchLogTest.AnEntryThatIsTooLargeToCopyIsAppliedAndBlocksNoOther`.

**Limits.** Without the copy, an entry that only a minority has is lost with that minority during its replay. An entry with a part
that no quorum takes stays until the commit logs are larger again, and holds back the purge of tombstones.
