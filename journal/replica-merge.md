# Merging two replicas on a shard

**Problem.** Two siblings, usually of different incarnations, must become one replica on a disk that may be full, while writes, reads,
flushes and a revoked split go on. The commit log still holds records of both incarnations, and each half has its own flushed position.
It can also hold records of a removed replica that had the lower incarnation and the upper range (split, move away, move back).

**Options.**

- *Keep both groups and fold them later.* This is the source of R14: a second resize meets unfinished folding. Rejected.
- *Flush both halves, then switch.* The log then needs no mapping. But a flush needs free space, writes would have to stop until the
  edit is durable, and a stuck flush would stall the merge. Rejected.
- *One flushed position, the earlier of the two.* Replays records that the other half has flushed, deleted and purged. It is the mutant
  `merge_replays_flushed_records.patch`.
- *Chosen: one edit, and log routes.* The edit gives all files to one new group, which takes the memtables as sealed. The descriptor lists
  (incarnation, range, first position) for each former group, and replay accepts a record only through a route. A split clips the
  routes. The next merge drops those that can no longer match, so they stay few.

**What was not obvious.**

- The children of a split share their parent's memtable. One child can flush and purge its half while the other still holds the whole
  memtable, and a merge would expose the purged half again. A group therefore holds *parts* of memtables, each with its own range.
- A failed edit can surface at the next boot, after the halves have logged more records under their own incarnations. A route therefore
  has no end position, and is dropped only when the replica has flushed past the moment at which it was opened.
- The groups cannot be closed before the edit, because writes need them and the edit can fail. They are marked as merging, which only
  refuses publication. Refusing alone would let jobs without I/O restart in a loop, so none is started while the mark is set.
- Positions in the manifest can lie in a segment whose header never became durable. Boot starts the log after all of them.
