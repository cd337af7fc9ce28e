# A standby's replica missed a write that was replayed as a file (CS5)

**Found by** an independent check of the [replay of large writes](large-write-on-a-small-standby.md). One of three nodes of a standby was stopped during three writes of 8 MB. After its return, `promote` and `wait`, it lacked all three.

**Cause.** The import bypassed `WriteSender`, which reports the replicas that miss a write. Nothing told the replicas either that the write was unfinished, so a crash of its coordinator left no backlog.

**Fix.** The import takes both steps of an ordinary write. The coordinator adds each slot that has not imported it to its `MissedWrites`, also one without a vote, and each replica records it among that coordinator's unfinished writes.

**Test:** `StandbyWithSmallDisks.AReplicaThatMissesAWriteAsAFileCatchesUp`. **Cost:** none beyond the catch-up.
