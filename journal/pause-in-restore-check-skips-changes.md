# A pause during the restore check hid a restore of etcd

**Found by** an independent test of the [periodic restore check](freeze-after-harmless-restore.md), which caused it.

**Symptom.** A node was paused during the check, and until a restored etcd had reused its revision. It never learned of a new table, and with another node down all writes to that table failed.

**Cause.** The gap between two polls was measured from the end of the check, which ignored errors. So the pause caused no comparison.

**Fix.** The gap includes the check. A failed poll makes the check due, in place of each comparison with the mirror. Otherwise a slow check and that comparison would trigger each other.

**Test.** `test_pause_during_the_restore_check_causes_a_comparison`.

**Cost.** A check that takes more than 2.5 s rewinds the watch.
