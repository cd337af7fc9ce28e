# A damaged replica from before a split is never replaced

**Found by** an independent test of recovery.

**Symptom.** After `--accept-rollback` to before a split, with one damaged block, the tablets were never repaired, and `wait` never returned.

**Cause.** A replica replaces a damaged file only if it has its record's range, and the split that gives it that range waits for the damaged file.

**Failed attempt.** The shard reported such a parent as missing, so that the balancer rebuilt its halves. An independent test showed that this deleted its intact rows at RF 1 and 2, so it was undone.

**Next step.** Salvage the parent in place, as an orphan is.

**Test.** `test_damaged_parent_of_a_split_is_rebuilt`, an expected failure.
