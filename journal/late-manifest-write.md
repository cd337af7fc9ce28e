# K16: a suspended leader wrote the manifest of a deleted backup

**Found by** the design review in [backup-deletion.md](backup-deletion.md).

**How it showed.** In simulation: `backup list` showed a `complete` backup whose files were gone.

**Cause.** Nothing ordered the write of a manifest against the deletion of its backup.

**Fix.** A driver that is not the first to attempt the write marks the manifest as contended before the job finishes. The deletion of such a backup leaves a tombstone, which hides any later manifest. A driver also checks after its write that the pending manifest still exists. If another cluster has deleted it, the driver removes its manifest and the backup fails.

**Test.** `backup_test BackupMaintenance.ALateWriteOfTheManifestDoesNotReviveADeletedBackup` and `BackupMaintenance.ABackupFailsIfAnotherClusterDeletesItAfterItsLastCheck`.

**Rejected.** A tombstone for every deleted backup: a location would never become empty. Repeating the check under a new leader: an unnoticed restore of etcd would make it remove the manifest of a complete backup.

**Cost.** One request for each backup and deleted manifest. One empty object stays for each contended backup.

**Not covered.** Another cluster deletes a backup whose lease has expired, and its leader then crashes between the write and the check.
`tests/known_bugs/test_late_store_requests.py` shows that; it removes the objects itself, in place of the other cluster.

**Since replaced** by [the catalog](backup-catalog.md), which has its own tests.
