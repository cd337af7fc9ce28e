# A repeated PUT of a manifest revived a deleted backup

Id: retried-manifest-revives-backup. **Found by** an independent test of backups.

**How it showed.** A proxy delayed the first PUT of a manifest past its timeout. The repetition succeeded, the backup was deleted, and then the first PUT arrived.
`backup list` showed a `complete` backup without files, and the default `restore` chose it.

**Cause.** `S3Store` repeated the request by itself, as libcurl does when a reused connection closes. So the driver did not [mark the manifest as contended](late-manifest-write.md).

**Fix.** libcurl may not repeat a PUT to S3. The store returns the PUT of a final manifest with an unknown outcome to its caller, as it does for a DELETE. It still repeats the requests of a multipart upload, which can complete only once.

**Test.** `test_backup_deletion.py::test_delayed_first_write_of_a_manifest_does_not_revive_a_deleted_backup`.

**Rejected.** The same for all objects below `manifests/`: a deletion then never got past its tombstone in `test_every_job_outlasts_throttling_and_errors`.

**Not covered.** A late PUT of a pending manifest can list a deleted backup as `incomplete`, until it is deleted again.

**Since replaced** by [the catalog](backup-catalog.md), which has its own tests.
