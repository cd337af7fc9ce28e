# A replacement that started before its peers skipped the space check (replacement-skips-space-check)

**Found by** an independent check of [the space check](replacement-without-space.md).

**Symptom.** After a crash of all nodes, a node of 64 MiB with `replaces` started first, and was accepted for 81 MiB of replicas. A quarter of the tablets kept two of three replicas.

**Cause.** The sizes come from the other replicas. None answered, so every tablet counted as empty. That check ran once, and the check for data loss then waited for the peers.
The model also omitted the new node's commit logs and manifests, which take up to 2% of its disk.

**Fix.** Each attempt checks the space just after the voters have answered the check for data loss, and counts the logs and manifests.
If the replicas do not fit while a node does not answer, the attempt is repeated, because that node may have space.

**Cost.** With a second node down, the refusal comes only after the check's timeout of 30 s.

**Test.** `ClonedDiskTest.ReplacementThatStartsBeforeItsPeersIsAcceptedOnlyIfTheReplicasFit` and `ReplacementNeedsSpaceForItsLogs`.

**Not covered.** After `node remove --accept-data-loss`, no voter has to answer, and a tablet without a running replica counts as empty.
