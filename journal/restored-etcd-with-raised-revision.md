# A restored etcd with a raised revision still resumed jobs

**Found by** an independent test of the fixes to backups.

**How it showed.** After such a restore, a cancelled deletion ran and removed the only backup, despite [the first fix](restored-etcd-resumes-jobs.md).

**Cause.** Only a lower revision stops metadata calls at once. Otherwise the leader resumed the job in the half second before the freeze.

**Fix.** Before it starts a driver, the leader checks that etcd has its version of the cluster record.

**Test.** `backup_test RestoredEtcd.WithARaisedRevisionDoesNotRunACancelledDeletion`.
