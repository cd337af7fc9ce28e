# Nodes that had missed a change forked a tablet record (K21)

**Found by** a review of the recovery design, and reproduced by an independent test of membership changes and recovery.

**Symptom.** After a restore of etcd, two of five nodes that had missed a move started alone and committed another. The nodes then listed two replica sets
under one version, for good.

**Cause.** Only a node that saw the lost changes can notice a restore, and nothing made the others wait for one.

**Fix.** A node commits no tablet record until half of the members have answered since its start. So it meets a node that knows each change that most
nodes had saved, and that node has frozen the metadata. Removed nodes do not count, so an operator can go on without dead ones.

**Test.** `MetadataRecoveryTest.MinorityThatMissedTheLostChangesDoesNotForkATablet`.

**Cost.** A minority that starts alone serves reads and writes, but does not move, split, repair or create tables.

## Detection

A change that at most half of the nodes saw could still be forked, and so could records other than tablets. The longer branch replaced the other, so the destination of a lost move
deleted the only copy.

**Fix.** Each record has 16-bit hashes of its last versions. A view refuses a record whose hashes differ from its own at a common version, so nothing acts on it, and the comparison with etcd freezes.
The rebuild writes a record above both branches. For a tablet it keeps, slot by slot, the replica that its own node lists. Discarded voters are named in the record, and their rows are copied before their deletion.

The first version broke the replacement of damaged files, which predicted the committed record by raising its version and sent that to peers. An existing test showed it.
It also put the binary hashes into the JSON of `status`, which `test_stored_formats.py` showed.

**Test.** `MetadataRecoveryTest.BranchesOfAnyLengthsAreDetectedAndTheLaterOneWins`, `LongerBranchDoesNotDeleteTheDestinationOfALostMove` and `WritesThatBothBranchesOfATabletTookAreKept`.

**Still open.** No node has the common ancestor, so of a cluster, keyspace or table record only one branch remains; the rebuild names it. Columns that both branches added share an id.
Conflicts between different records, such as two tables of one name, are not resolved. Nor is a fork detected across a merge, or between tablet records 16 versions apart.

**Cost.** Format version 3, and up to 36 bytes for each tablet record.
