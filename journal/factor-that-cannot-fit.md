# A replication factor that could not fit was accepted (L17)

**Found by** an independent test, which saw the nodes fill to 92% and the change stall.

**Cause.** `ALTER KEYSPACE` compared the factor only with the number of nodes.

**Fix.** Before a raise, the statement polls every shard, and fails with `Invalid` if the new replicas exceed the space that transfers
may still use on all active nodes together.

**Not covered.** The check is a sum. It ignores racks, the raises of other keyspaces that are in progress, and later growth.
Lowering the factor again ends such a stall.

**Test.** `cql_test ReplicationSpace.FactorWhoseReplicasCannotFitIsRefused`.
