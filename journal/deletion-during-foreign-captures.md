# A deletion removed the uploads of another cluster's preparing backup

**Found by** an independent test of the fixes to backups.

**How it showed.** The deletion of a backup of one file removed over 200, and the backup of the other cluster failed.

**Cause.** Shards upload before the pending manifest lists their files. A deletion waited for that list only if its own etcd had the job.

**Fix.** It also waits while the backup has a [lease](backup-leases.md).

**Test.** `backup_test SharedLocation.KeepsTheUploadsOfABackupThatAnotherClusterPrepares`.

**Since replaced** by [the catalog](backup-catalog.md), which has its own tests.
