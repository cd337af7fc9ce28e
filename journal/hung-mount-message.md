# A job did not name its hung mount

**Found by** an independent test of the [fix for hung mounts](backup-hung-mount.md).

**How it showed.** The job waited with an empty `message`.

**Cause.** Only an error sets the cause of a wait, and a call to a mount has no timeout.

**Fix.** While a job at a directory makes no progress, the leader has every node read one byte from it, and names a node whose read does not return.

**Test.** `tests/integration/test_backup_hung_mount.py::test_a_job_names_its_hung_mount`.

**Not covered.** A mount that answers this read from its cache.
