# Saved records grew past the fault run's limit (U7)

**Found by** a [60-minute fault run](black-box-fault-harness.md). After 708 truncations and 138 decommissions, the two files of saved records took 968 KiB and the
directories 164 KiB, against a limit of 1 MiB.

**Cause.** The records of dropped tables and removed nodes are never deleted. Each of the two files has up to twice the size of all records, so that a full disk accepts changes.
After [N54's fix](dropped-definitions.md), a truncation of that run's table still added 128 bytes to a checkpoint, of which over half was its etcd key.

**Mitigation.** The files keep only the prefix of a key, which is all that loading has ever used, so the format is the same. That saves the id's text for each table, tablet and node.
By calculation, that run would now end at about 850 KiB.

**Still open.** The growth is not bounded. A marker is what tells an old disk, or a restored etcd, that its table is gone, while a missing record means that etcd has lost
it and the data must be kept. Deleting markers after some time would let an older image bring a table or a removed node back. It would need ids in the order
of creation and a stored lower bound. That was not tried.

**Test.** `server_test RecordFilesTest.SavesADropMarkerInUnder110Bytes`.
