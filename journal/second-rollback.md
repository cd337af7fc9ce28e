# An accepted rollback hid the next one (N11)

**Found by** an independent test of membership changes and recovery.

**Symptom.** After one start with `--accept-rollback`, a later rollback went unnoticed, and QUORUM reads missed 200 of 200 rows. The catch-up after a restart
shortened that, but the stale disk still voted.

**Cause.** The positions of the disk fell below those that its witnesses remembered. The witnesses keep the maximum, so they learned nothing of later writes.

**Fix.** The accepted positions are an offset that the node adds to every position that it reports. Reported positions so never decrease. The identity
file keeps its format.

**Test.** `AcceptedRollbackTest.TheNextRollbackIsDetected`.

**Rejected.** Making the witnesses forget fails for one that is down at that time.
