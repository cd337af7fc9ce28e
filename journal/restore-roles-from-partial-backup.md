# `restore --roles` succeeded and restored no role

**Found by** an independent test of the operator's tools.

**How it showed.** If the newest backup was of one keyspace, `restore --roles` was `complete` and created no role.

**Cause.** Such a backup has the names of all roles but not their definitions, and the admission checked only for names.

**Fix.** The restore is refused, and the error says to name a backup of the whole cluster.

**Test.** `backup_test SelectiveRestore.RefusesAllRolesFromABackupThatHasOnlyGrants`.
