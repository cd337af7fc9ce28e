# A move deleted its source although no node had saved the commit (unsaved-commit-deletes-source)

**Found by** an independent check of [the fix of K20](unsaved-move-commit.md).

**Symptom.** A single node with a full file system moved a tablet between its shards. After a restore of etcd to before that and a restart, a scan returned 0 of 200 rows.

**Cause.** A cleanup goes on if the records cannot be saved for lack of space, because it frees space. The restored record named the deleted source, which was created again, empty.

**Fix.** After a move between shards, the cleanup waits for the save while the node still has the tablet. Its files are hard links, so their removal would free nothing.

**Cost.** Such a move stays in `cleanup`, and keeps the old files, until there is space for the records, the tablet leaves the node or its table is dropped.

**Test.** `test_move_between_the_shards_of_a_full_file_system`.

**Not covered.** [A restart](restart-deletes-unsaved-source.md) of a node that has peers forgets the move, and deletes the source. So does a move between nodes if no node can save its records.
