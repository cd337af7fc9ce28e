# A start before the disk was mounted lost its rows (N8)

**Found by** an independent test of membership changes and recovery.

**Symptom.** One start with an empty directory removed the node's id. With `consistency_floor = 'ONE'`, 0 of 300 rows were readable, although the disk was intact.

**Cause.** The check assumed that an empty directory means a lost disk, and applied the rule for floor ONE only to stale data.

**Fix.** The rule applies to every replacement, also during the repair that follows a raise of the floor.

**Test.** `DiskRecoveryTest.TableWithConsistencyFloorOneIsNeitherDeletedNorRebuiltWithoutAcceptance` and `test_empty_disk_waits_for_acceptance`. Both had
asserted that the node starts.

**Cost.** With such a table, a disk that is really lost needs `node remove --accept-data-loss` before the node starts.
