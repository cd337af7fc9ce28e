# N29: a backup omitted keyspaces without tables

**Found by** an independent test of backups.

**How it showed.** After a restore of a whole cluster, a keyspace that had only types was missing, without a message.

**Cause.** Backup and restore reached keyspaces and types only through tables.

**Fix.** The manifest has every selected keyspace. A restore of whole keyspaces creates them, and adds their unused types to an existing one. `--target-keyspace` without `--keyspace` still stands for the one keyspace that has tables.

**Test.** `backup_test EmptyKeyspace.IsRestoredWithItsTypes`.
