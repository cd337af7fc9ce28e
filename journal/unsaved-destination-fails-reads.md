# A destination that could not save its move made reads time out (unsaved-destination-fails-reads)

**Found by** an independent check of [the fix of K20](unsaved-move-commit.md), which caused it.

**Symptom.** Two of three file systems were full, and a tablet moved between the shards of one. Reads that needed a repair then timed out, with all nodes up.

**Cause.** The destination takes no write until it has saved the commit. Its writes waited and failed as transient, so the coordinator repeated the read repair and never took its path for full replicas.

**Fix.** While the last save has failed for lack of space, the replica refuses writes at once with `disk_full`.

**Test.** `MetadataRecoveryTest.DestinationThatCannotSaveAMoveTakesNoWrite` checks the error code.
