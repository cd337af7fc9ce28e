# `wait` returned before the repair of a rollback or of a raised floor

**Found by** an independent test of recovery, and a review of the raise of `consistency_floor`.

**Symptom.** At RF 2, `wait` succeeded while a rolled-back replica was still empty. It also succeeded right after a floor was raised.

**Cause.** It waited only for required repairs. A rollback requires none at an even slot count, and a raise requests them in the background.

**Fix.** It also waits for the marker of a rollback, and for `is_floor_repair_due`. `status` still does not count such tablets as under-replicated.

**Test.** `AcceptedRollbackTest.TwoReplicasAreNotSettledBeforeTheirRepair` and `ARaisedFloorIsNotSettledBeforeItsRepair`.
