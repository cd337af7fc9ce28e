# Lowering the replication factor lost writes at floor ONE (N4)

**Found by** an independent test of membership changes.

**Symptom.** From factor 2 to 1, with a node restart meanwhile, 195 of 436 acknowledged rows were lost.

**Cause.** The balancer drops a replica after a repair. Between that repair and the drop, and afterwards for a stale coordinator,
the replica acknowledged writes alone.

**Fix.** While a tablet has `is_shrinking`, its floor is `TWO`. The repair fences the records without that flag and spreads all earlier
writes. Every later write is on two replicas, and only one is dropped before the next repair. If a replica's node stops answering, the
balancer clears the flag, and later starts again with a new repair.

**Option that lost.** Fencing and draining the leaving replica, as a move does, needs a new state of the record and a transfer to
several destinations.

**Cost.** While the factor falls, requests at `ONE` wait for two replicas. If only one is up, they are `Unavailable` until the balancer has
noticed that, which needs etcd.

**Test.** `balancer_test LoweredFactor.DropsNoReplicaWithTheOnlyCopyOfAWrite`. It passed without the fix until it also restarted
the nodes before the partition healed.
