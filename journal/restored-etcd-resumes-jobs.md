# N12: a restored etcd ran finished jobs again

**Found by** an independent test of backups.

**How it showed.** After etcd was restored from a snapshot with an unfinished job, a complete backup was overwritten with the current data (0 of 3,000 rows), a cancelled deletion ran, a deleted backup returned, and a dropped keyspace was restored again.

**Cause.** The leader resumes every unfinished record, and `metadata rebuild` leaves job records alone. If only job records were lost, the nodes did not even detect the restore.

**Fix.** The transaction that decides, cancels or ends a job also raises the version of the cluster record, so its loss freezes the metadata. A job records the id of the last rebuild, and a leader fails a job with another id instead of resuming it. A driver never replaces an existing manifest.

**Test.** `backup_test RestoredEtcd.*`.

**Rejected.** Erasing the records in the rebuild: without a freeze no rebuild runs, and the operator would not see why the job is gone.

**Cost.** Two writes of the cluster record for each job. A job that really was still running ends with the rebuild. A job of format version 1 has no rebuild id, so it fails at the upgrade if the metadata of its cluster was ever rebuilt.
