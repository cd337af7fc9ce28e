# A restart forgot `compact --detach` (K51)

**Found by** a review of the manual's exceptions. After a restart, `status` showed no pending compaction, and the files were unchanged.

**Cause.** The request was only a counter in memory.

**Fix.** The command sets a flag in each `ReplicaDescriptor` before it returns. A boot requests the compaction again, splits and merges keep the flag, and the periodic check of the groups clears it.

**Cost.** Two manifest edits for each replica. A restart begins the compaction anew.

**Still open.** The destination of a move takes over the request only in memory, and so does a node whose manifest cannot grow on a full disk.
The latter has no test: the manifest's slots are allocated ahead, so the checkpoint must also outgrow them by exactly this edit.

**Test.** `test_detached_compaction_survives_a_restart`.
