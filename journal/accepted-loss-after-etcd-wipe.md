# A wiped etcd forgot an accepted loss (N9)

**Found by** an independent test of the [first fix of N9](orphans-after-rollback.md).

**Symptom.** A loss was accepted, etcd was wiped and rebuilt, and a node started with `--accept-rollback` from an image that had the lost rows. It deleted them.

**Cause.** The evidence of the loss was a separate key, which no node saved.

**Fix.** The tablet record lists its accepted losses, with their ranges and versions. Splits and merges pass them on. Existing keys are still read.

**Test.** `AcceptedRollbackTest.AnAcceptedLossSurvivesAWipeOfEtcd`.

**Cost.** Format version 3. Over 16 losses of one tablet become one for its whole range, so an old replica may then be copied without need.
