# A full volume of an earlier release refused every deletion

Id: old-full-location-refuses-deletion, a regression of [backup-delete-hangs-on-full-volume](backup-delete-hangs-on-full-volume.md). **Found by** an independent check of that fix.

**How it showed.** After an upgrade, `backup delete` was refused on an ext4 volume without a free block. The earlier build completed it, because the manifest freed 12 KB.

**Cause.** The admission opens a fence while the manifest still exists, and such a location has no `fences/reserve`.

**Tried and undone.** In a location without `fences/`, the admission accepted a lack of space if the manifest exceeded 8 KiB. An independent check then had a deletion
remove its manifest and [wait for space](cancelled-backup-blocks-full-volume.md). The refusal keeps the backup, and so is the lesser bug.

**Test.** The bug is open, with an expected failure in `tests/known_bugs/test_backup_limits.py`.

**Rejected.** The same for every location: if the reserve did not help, the volume is over a quota, and the manifest may not help either.
Taking the block of the empty `deletions/` or `pending/`: an NFS client that has cached its absence could miss a marker or a manifest.
