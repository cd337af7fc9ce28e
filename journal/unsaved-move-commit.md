# A lost commit of a move lost the later writes (K20)

**Found by** a review of the recovery design, and reproduced by an independent test of membership changes.

**Symptom.** All nodes crashed right after a move, and etcd was restored to before it. The source served again, and at RF 1, 295 of 400 rows were readable.

**Cause.** The destination acknowledged writes before any node had saved the committed record.

**Fix.** The destination admits no write until it has saved that record. Reads do not wait.

**Test.** `MetadataRecoveryTest.DestinationSavesAMoveBeforeItTakesAWrite`.

**Cost.** The replica's writes wait for one more sync in each move. A destination that reaches neither etcd nor the source takes no writes.

**A gap** was found by a review: a full disk whose records had outgrown their files saved nothing, and did not wait. The replica now takes no write until the save succeeds, but can
still move away (`DestinationThatCannotSaveAMoveTakesNoWrite`).
