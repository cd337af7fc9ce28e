# Open: a deletion waits on a full volume that has the files of a cancelled backup

**Found by** an independent test of backups. On an ext4 volume without a free block, the deletion removed its manifest, freed no file, and waited with "No space left on device".

**Cause.** Its marker lists up to 2,000 files that no manifest needs, also those of cancelled backups, so it can be larger than the deleted manifest.

**Not tried.** Smaller batches after that error. Freeing 256 KiB lets the deletion run.

**Test.** An expected failure in `tests/known_bugs/test_backup_limits.py`.

**Since replaced** by [the catalog](backup-catalog.md), which has its own tests.
