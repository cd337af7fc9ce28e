# A late DROP deleted a restored table

**Found by** an independent check of [abandoned-drop-after-restore](abandoned-drop-after-restore.md) (late-drop-deletes-restored-table).

**Symptom.** A `DROP TABLE` committed but timed out. Its repetition was delayed, and a third was told that the table does not exist. The table was restored,
and the second statement then deleted 100 of 100 rows.

**Cause.** Neither a failed drop nor a restore left a statement record.

**Fix.** The transaction that makes a restored table serve writes a record for the table and one for its keyspace. `TRUNCATE`, and the drop of a keyspace, table or column,
fail if they were sent before it.

**Test.** `cql_test LateRemoval.RemovesNoDataThatIsRestoredAfterItWasSent`.

**Cost.** One more etcd read for those statements. A client with a slow clock can be refused once just after a restore.

**Not covered.** A statement without a timestamp, and the first request of a connection whose clock is ahead.
