# Nodes that had missed a change forked a tablet record (K21)

**Found by** a review of the recovery design, and reproduced by an independent test of membership changes and recovery.

**Symptom.** After a restore of etcd, two of five nodes that had missed a move started alone and committed another. The nodes then listed two replica sets
under one version, for good.

**Cause.** Only a node that saw the lost changes can notice a restore, and nothing made the others wait for one.

**Fix.** A node commits no tablet record until half of the members have answered since its start. So it meets a node that knows each change that most
nodes had saved, and that node has frozen the metadata. Removed nodes do not count, so an operator can go on without dead ones.

**Test.** `MetadataRecoveryTest.MinorityThatMissedTheLostChangesDoesNotForkATablet`.

**Still open.** A change that at most half of the nodes saw can be forked, and so can records other than tablets. Comparing contents at equal
versions would miss forks of different lengths, and the rebuild has no rule to merge two histories. The next step is a history hash in each record.

**Cost.** A minority that starts alone serves reads and writes, but does not move, split, repair or create tables.
