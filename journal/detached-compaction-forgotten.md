# A restart forgot `compact --detach` (K51)

**Found by** a review of the manual's exceptions. After a restart, `status` showed no pending compaction, and the files were unchanged.

**Cause.** The request was only a counter in memory.

**Fix.** The command sets a flag in each `ReplicaDescriptor` before it returns. A boot requests the compaction again, splits and merges keep the flag, and the periodic check of the groups clears it.

**Cost.** Two manifest edits for each replica. A restart begins the compaction anew.

**On a full disk** the command ignored a failed manifest edit, because the compaction may be what frees the space. It now waits until the request is stored or the compaction has ended. After 30 s it fails, and says that the compaction runs but
would be forgotten. A replica also repeats a failed edit at each periodic check, which covers the destination of a move; a crash of that node before its manifest takes any edit still forgets the request.

**Tests.** `test_detached_compaction_survives_a_restart`, and `CompactionRequest` with injected failures.
