# A node that is short of CPU time deleted 20 files a second

**Found by** the model's variant [`slow-nodes`](slow-nodes-model.md): the cleanup of a move took up to 86 s, with or without pins (O63).

**Cause.** A shard ran four deletions at a time, to keep discards out of the device's queue. Each went to a kernel worker and back, and each of those two steps waited for the next turn on the core, which came every 25 to 125 ms.

| Option | Verdict |
|---|---|
| More deletions through io_uring | It starts a worker for each one that blocks, so the device would get them all at once. [That delays the commit log](scale-out-speed.md) |
| A call of the file system for many files | The same effect as the next, with a new method in every file system |
| A thread for each shard that unlinks in order, and up to 128 queued small files | Chosen. The device sees one deletion, and the shard needs two turns for a whole replica |

**Test.** `FileDeletion.*` in `storage_test`.
