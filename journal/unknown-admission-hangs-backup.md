# A backup never ended after an admission with an unknown outcome

Id: unknown-admission-hangs-backup. **Found by** an independent test of backups.

**How it showed.** A node lost etcd just after it had sent the record of a new backup. The leader ran the job, which then waited for its missing pending manifest without end.

**Cause.** The admission deleted the pending manifest and the lease after any error, also if the record might exist.

**Fix.** Both stay after a timeout or a cancellation, as does the lease of a restore or a verification.

**Test.** `backup_test BackupFault.AnAdmissionWithAnUnknownOutcomeKeepsThePendingManifestAndTheLease`.

**Cost.** If the record was not written, `backup list` shows an `incomplete` backup without files until it is deleted, as after a crash at that point.
