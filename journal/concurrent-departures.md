# Two removals that each passed their check (N5)

**Found by** an independent test of membership changes and recovery.

**Symptom.** Two concurrent `node remove` commands both succeeded without `--accept-data-loss`, and 0 of 256 rows were left. Two decommissions also both passed.

**Cause.** The check read all node, keyspace and table records, but the transaction compared only the record of the leaving node.

**Fix.** The transaction has one condition on a range of keys: no schema record was written after the revision that the check read. After a conflict the
command checks again, up to ten times. The balancer's removal of a drained node has the same condition.

**Test.** `tests/integration/test_concurrent_removals.py`, and `MetadataStoreContractTest.OneConditionCoversMoreKeysThanTheOperationLimit` on a real etcd.

**Rejected.** One comparison for each record exceeds etcd's 128 operations. `newest_departure_key` alone misses a new table at RF 1 and a lowered
`consistency_floor`. A range over the tablet records would never hold in a busy cluster; see [move-to-removed-node.md](move-to-removed-node.md).

**Cost.** One more listing of the records for each departure.
