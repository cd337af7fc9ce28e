# K100: a restore left out grants and did not say so

**Found by** an independent test of access control.

**How it showed.** After `DROP TABLE` and a restore without `--roles`, the job was `complete` without a message, and the application's role could not read the table.

**Cause.** The restore discarded the backup's grants unseen.

**Fix.** It compares the grants on the restored tables and keyspaces with the cluster's, and the job's message counts the roles that lack one.

**Test.** `backup_test SelectiveRestore.ReportsTheGrantsThatItOmits`.

**Rejected.** Restoring the grants by default, which would undo each `REVOKE` since the backup.
