# K43: a table claimed snapshots and backups that did not exist

**Found by** a review of the documented table options.

**Symptom.** `allow_auto_snapshot = true`, `incremental_backups = true` and compaction's `'enabled': false` were accepted with a warning and shown by `DESCRIBE`,
but `DROP` kept no snapshot, nothing was backed up, and compaction ran.

**Cause.** Every option of Cassandra was stored as text, so that its schemas load.

**Fix.** These three values are refused, with the remedy. `DESCRIBE` and `system_schema.tables` show the real value, also for tables that were stored with another.

Refusing them always would refuse every schema that Cassandra 5.0 or release 0.1.0 printed, because the first two are their defaults. Such a statement lists all
20 options, so it is recognized by that, and gets the warning.

**Test.** `test_an_unsupported_value_is_refused_and_never_shown`.

**Cost.** Any other statement with one of these values now fails. Options that only tune the engine, such as `compression` and the compaction class, still only warn,
although they change the disk use in Cassandra.
