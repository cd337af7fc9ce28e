# A deletion on a full volume removed the backup and freed nothing

Id: backup-delete-hangs-on-full-volume, a regression of [paused-deletion](paused-deletion.md). **Found by** an independent test of backups.

**How it showed.** On ext4 without a free block, `backup delete` removed a small manifest, and then waited without end.

**Cause.** The marker [counts on the space of the manifest](deletion-on-full-store.md), but the directory of its fence took that block first.

**Fix.** Each backup and each closed fence leave the empty directory `fences/reserve`. A new fence takes its block. The admission also opens a fence,
so a full location without a reserve refuses the deletion and keeps the backup.

**Test.** `test_backup_deletion.py::test_deletion_on_a_full_volume_completes_or_is_refused`.

**Rejected.** Only refusing: a deletion is how an operator frees that volume. Renaming a closed fence to reuse it: an NFS client addresses a directory by its handle, so a suspended rename would still succeed.

**Not covered.** Another writer can take the freed blocks first. The deletion then waits for space, and says so.

**Since replaced** by [the catalog](backup-catalog.md), which has its own tests.
