# N14: retention deleted a backup that was being restored

**Found by** an independent test of backups.

**How it showed.** A restore that started just after retention failed on a missing object, and its backup was gone.

**Cause.** Retention listed the jobs once, before it read all manifests. The admission of a restore did not know which backups retention had selected.

**Fix.** Retention writes its selection to its record, lists the jobs again, and keeps what they use. The admission of a restore or verification is conditional on that record, and refuses a selected backup. So one always sees the other.

**Test.** `backup_test Retention.RefusesARestoreOfTheBackupThatItIsDeleting`.
