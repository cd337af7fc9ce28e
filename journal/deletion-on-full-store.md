# N49: a deletion in a full bucket destroyed the backup and freed nothing

**Found by** an independent test of backups.

**How it showed.** In a bucket over its quota, `backup delete` removed the manifest, freed no file, and never ended.

**Cause.** Files are deleted only under a marker, which the bucket refused.

**Fix.** The admission writes an empty object first, and refuses the deletion with the error of the store. The backup stays. The object is empty so that a directory without a free block still passes; there the manifest makes room for the marker.

**Test.** `backup_test FullStore.RefusesADeletionAndKeepsTheBackup`.

**Rejected.** Deleting without a marker: as soon as space is free, a backup could reuse a file that is about to go.

**Not covered.** Retention in such a bucket still removes the expired manifests, and waits until the quota is raised.
