# A damaged replica from before a split is never replaced

**Found by** an independent test of recovery.

**Symptom.** After `--accept-rollback` to before a split, with one damaged block, the tablets were never repaired, and `wait` never returned.

**Cause.** A replica replaces a damaged file only if it has its record's range, and the split that gives it that range waits for the damaged file.

**Failed attempt.** The shard reported such a parent as missing, so that the balancer rebuilt its halves. An independent test showed that this deleted its intact rows at RF 1 and 2, so it was undone.

**Fix.** The recovery after an accepted rollback discards the parent's damaged blocks in place, as it does for an orphan. The split then ends, and the full repair that is due restores those rows from the other replicas.

**Test.** `ADamagedParentOfASplitIsRebuilt`, and `ADamagedParentThatIsTheOnlyCopyKeepsItsIntactFiles` for the failed attempt.
