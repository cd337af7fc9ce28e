# A tablet command failed when the balancer changed the same record

**Found by** a run of `test_changes_during_writes_moves_splits_repair_and_backup` on overloaded cores: `tablet split` reported a concurrent change.

**Cause.** The command tried its compare-and-swap once.

**Fix.** It reads and checks the record again, up to 16 times.

**Test.** `test_tablet_command_succeeds_beside_other_changes_of_its_tablet`.
