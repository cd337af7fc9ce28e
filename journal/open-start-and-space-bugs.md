# Open bugs of starts and of space checks

**Found by** reviews and independent tests of operations. No fix was built for any of them. They have expected failures in `tests/known_bugs/test_recovery_limits.py`.

| Id | Cause | Next step |
|---|---|---|
| K83 | A start reads etcd, which is also a witness of rollbacks | Start as if frozen once most peers have answered. A single node has no other witness |
| L19 | The registration is a write, which a full etcd refuses | Register in the background, as a frozen start does |
| K84 | A [moving replica](frozen-source-shard.md) cannot learn without etcd whether its commit was applied | Store in the manifest whether the commit was requested |
| K85 | An empty node cannot tell a wiped etcd from a new one | Let old nodes replace a cluster that never had a keyspace |
