# Without etcd, a table with a default TTL refuses late rows and longer TTLs (open)

**Found by** an independent check of clients' requests. With etcd unreachable, a write with TTL 0, or with a timestamp that is 10 minutes old, gets `Unavailable`.

**Cause.** Such a write must first raise the table's [lifetime bound](lifetime-purge.md) in etcd. Otherwise a node that still reaches etcd could purge a marker that hides it.

**Options.** Decided by argument; none was built. Nothing is lost, since the write is refused.

| Option | Verdict |
|---|---|
| The write carries a cell that stops the purge of its row | Replica A has only this write, and C only a newer one. C purges its marker, and a read of both returns the overwritten value |
| Accept the write, and raise the bound when etcd returns | The coordinator cannot know that the others lack etcd too, and can crash first |
| A larger first bound | Keeps expired keys that much longer in every table, and still refuses TTL 0 |
| A quorum of replicas stores the raise, and each purge asks a quorum | Sound, but the stored raise must follow moves, splits, merges, rebuilds and backups |

**Test.** `tests/known_bugs/test_load_limits.py`.
