# An orphan was deleted although its successor was damaged

**Found by** a review of the [orphan recovery](orphans-after-rollback.md).

**Symptom.** After an accepted rollback, the last intact copy of a moved replica was deleted if no read had yet met the damage at its destination.

**Cause.** A successor counted as intact unless it reported damage.

**Fix.** It counts only after its node has verified the checksums of the tablet's files.

**Test.** `AcceptedRollbackTest.AnOrphanIsKeptIfItsSuccessorHasUndetectedDamage`.

**Cost.** Those files are read once, and the orphan keeps its space meanwhile.
