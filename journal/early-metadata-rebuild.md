# An early `metadata rebuild` did nothing (N26)

**Found by** an independent test of membership changes and recovery.

**Symptom.** Right after the start of a wiped etcd, the command succeeded with `was_frozen: false`. The cluster froze a moment later.

**Cause.** The command trusted the result of the node's last poll, and only that node's records.

**Fix.** It first collects the records of all nodes, and then compares them with etcd.

**Test.** `MetadataRecoveryTest.RebuildFindsAWipeThatNoPollHasSeen` and `RebuildFindsALostChangeThatOnlyAPeerKnows`.

**Cost.** The command refuses while a node is silent also if nothing is frozen.
