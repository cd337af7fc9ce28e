# O3: one damaged segment failed every later restore

**Found by** the [independent check](independent-check-continuous-backup.md). No later time could be restored until the next base backup, although two intact copies of the writes existed, and `backup verify` passed.

**Cause.** A replay needed every segment, and nothing else read them.

**Fix.** A damaged or missing segment counts as a hole of its node. The leader reads the other nodes' segments within 10 s of it, and skips it if the nodes with damage or holes are fewer than the smallest quorum.
Skipping without that check would lose the writes that only a crashed node shared with it. `backup verify` of a base backup replays the stream into no table, which reads every segment on all shards.

**Remains.** A checkpoint and a schema had [one copy](lost-checkpoint.md). A failed verification does not start a base backup by itself.

**Tests:** `Recovery.UsesTheOtherCopiesOfADamagedSegment`; `FailsAndDropsItsTablesIfASegmentIsCorrupt` now damages the copies of two nodes, and expects the verification to fail too.
**Cost:** the verification of a base backup takes as long as the download of its part of the stream.
