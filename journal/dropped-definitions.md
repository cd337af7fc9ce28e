# Each TRUNCATE or DROP kept the table's whole definition (N54)

**Found by** an independent test of schema changes.

**Symptom.** The disk use of a node without tables grew with each `TRUNCATE` of a table with a large definition.

**Cause.** The drop marker was the table's record with another state, and etcd and every node keep it.

**Fix.** The marker has no columns, comment or CQL options.

**What remains.** A marker of under 128 bytes plus the names, for each drop. A node acts only on a newer record and never on a missing one,
so deleting markers needs proof that every node, and every image of one, has removed the table. Markers of earlier drops keep their size.

**Test.** `cql_test Server.DroppedTableKeepsNoDefinition`.

That test later found that the record's history made a marker 161 bytes. A marker now keeps 16 versions of it, as a tablet does, so its fork from a record
that is 16 or more versions older is not detected.
