# Both branches of a restored etcd changed a table's columns (K21)

**Found by** a review of the merge of diverged records.

**Symptom.** Two columns that the branches had added shared an id, and so their values. A column that the lost branch had dropped returned
if the later branch changed an option of the table.

**Cause.** A change of columns is confirmed by enough nodes to meet every quorum. With two nodes at RF 2, or four at RF 4, that was only half of them,
so two disjoint sets could each confirm one. The merge counted added columns, but not dropped ones.

**Fix.** Such a change, and `TRUNCATE`, need more than half of the nodes. The second set then has a node that knows the first change, and that node has frozen the metadata.
The merge prefers the branch with more dropped columns.

**Test.** `cql_test ForkedSchema.HalfOfTheNodesNeitherAddAColumnNorTruncate` and `DroppedColumnStaysDropped`.

**Cost.** Those statements get `Unavailable` while half of such a cluster is down. The table has no quorum then.

**What remains.** A node confirms a record about 100 ms before it saves it. A renamed key column or an added field of a type loses against a later change of an option;
the rebuild lists that table.
