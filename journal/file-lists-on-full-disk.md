# A full disk on the leader failed a large backup

**Found by** the simulator: seed 494 on `f53864a`, and earlier seed 7432 on `4064caa`.

**Symptom.** The job failed with "the file lists take 334614 bytes of the leader's memory, and its disk does not accept them".

**Cause.** `Spool::spill` made every write error permanent once the lists exceeded a quarter of the shard's memory, also a full disk.

**Fix.** A backup or verification waits for space, and shows that error as its wait cause. A restore still fails, since its data does not fit either.

**Test.** Seed 494 fails without the change and passes with it. `LargeBackup.BackupWaitsWhileTheDiskHasNoSpaceForItsFileLists` keeps the case; it was run only with the change.

**Cost.** The job holds its pins while it waits.
