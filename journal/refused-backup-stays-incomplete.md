# A backup without a job record stayed `incomplete`

Id: refused-backup-stays-incomplete, a regression of [unknown-admission-hangs-backup](unknown-admission-hangs-backup.md). **Found by** an independent check of that fix.

**How it showed.** A node lost etcd as it sent the record of a new backup, which never arrived. `backup list` showed an `incomplete` backup from then on,
and that suspends the removal of abandoned uploads.

**Cause.** The admission keeps the pending manifest after an unknown outcome, and nothing determined that outcome later.

**Fix.** The node asks etcd again until it answers. If there is no record, the same transaction changes the key that every creation compares,
so a delayed request can no longer create it. Only then does the node delete the pending manifest and the lease.

**Test.** `backup_test BackupFault.AnAdmissionWithAnUnknownOutcomeAndNoRecordLeavesNoObject`.

**Rejected.** Letting a deletion remove a pending manifest without a record: it cannot tell that from a running admission.

**Not covered.** The entry stays until `backup delete` if the node restarts before etcd returns, or if the store then fails too.
