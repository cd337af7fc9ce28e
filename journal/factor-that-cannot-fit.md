# A replication factor that could not fit was accepted (L17)

**Found by** an independent test, which saw the nodes fill to 92% and the change stall.

**Cause.** `ALTER KEYSPACE` compared the factor only with the number of nodes.

**Fix.** Before a raise, the statement polls every shard, and fails with `Invalid` if the new replicas exceed the space that transfers
may still use on all active nodes together.

That sum passed a factor that fitted the cluster but not its smallest rack. So each rack must also hold the replicas that the placement rule forces into it, with at most one copy on a node.

**Not covered.** The checks are lower bounds, and ignore later growth.
Lowering the factor again ends such a stall.

**Test.** `cql_test ReplicationSpace.FactorWhoseReplicasCannotFitIsRefused` and `FactorThatCannotFitTheSmallestRackIsRefused`.
