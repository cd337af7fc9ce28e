# A deletion made a concurrent backup fail

**Found by** an independent test of the operator's tools.

**How it showed.** `backup delete` of the only backup, then `backup create` under updates: the new backup failed, and the location had none.

**Cause.** The leader and the shards released a pin as soon as the store showed its object. The markers were read only at the end, and after an overwrite the lost captures could not be repeated.

**Fix.** Both read the markers before they trust the store. A marked file stays pinned, and is uploaded once the marker is gone.

**Test.** `backup_test BackupMaintenance.ABackupKeepsThePinsOfFilesThatAreBeingDeleted`.

**Cost.** A few listings for each shard and backup. While a marker exists, each upload reads it first.
