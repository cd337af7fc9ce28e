# After a rebuild, two tables had one name (K21)

**Found by** an independent test of rollbacks.

**Symptom.** Two halves of a cluster each created one table name, before and after a restore of etcd. After `metadata rebuild`, a `TRUNCATE` or `DROP` succeeded,
and `SELECT` then returned the rows of the other table.

**Cause.** The rebuild compared tables by id, so both stayed.

**Fix.** The table in etcd keeps the name. The other is renamed with its rows, and `diverged_records` gives its new name.

**Rejected.** Refusing `CREATE TABLE` unless most nodes answer would stop two nodes with `consistency_floor = 'ONE'` from creating tables whenever one is down.
Merging the rows is wrong if the definitions differ, or if a branch has truncated the table.

**Test.** `cql_test ForkedSchema.DuplicateTableIsRenamed`.

**What remains.** The operator copies the rows. If both branches ran the cluster's first logged batch, only one of the two batch logs is used.
