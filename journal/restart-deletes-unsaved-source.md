# A restart deleted the source of an unsaved move (restart-deletes-unsaved-source)

**Found by** an independent check of [unsaved-commit-deletes-source](unsaved-commit-deletes-source.md).

**Symptom.** A single node with a full file system moved a tablet between its shards, and restarted. After a restore of etcd to before the move, a scan returned 0 of 200 rows.

**Cause.** The cleanup waited for the save only if it had the report of the move, which is in memory.

**Fix.** The only node of a cluster waits before it removes any replica of a tablet that it still has. A dropped or truncated table is removed at once.

**Test.** `test_a_restart_keeps_the_source_of_an_unsaved_move`.

**Cost.** Such a node also keeps the destination of an aborted move until the records fit, a node joins or the table is dropped.

**Still open.** A node with peers deletes the source after a restart, which loses the rows if every peer was down or full too; `tests/known_bugs/test_unsaved_records.py` shows that.
By reading, the restarted destination also takes writes although the commit is unsaved.
