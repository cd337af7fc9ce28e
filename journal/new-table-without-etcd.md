# A single node took no write to a new table if etcd stopped

**Found by** an independent test of the fix of K22, which caused it.

**Symptom.** etcd was killed just after `CREATE TABLE` had returned. Writes to that table failed until etcd was back.

**Cause.** A new replica takes no write until etcd or a peer knows of it, but the statement did not wait for that.

**Fix.** `CREATE TABLE` and `TRUNCATE` wait until the replicas on the coordinator admit writes. Every other node that serves has the coordinator as a peer.

**Test.** `cql_test NewTable.SingleNodeTakesWritesIfEtcdStopsAfterTheStatement`.

**Cost.** The statement, instead of the first write, waits for a sync of the manifest and a write to etcd. It gives up on a shard after 2 s, and still succeeds.
