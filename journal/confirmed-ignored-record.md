# Nodes confirmed a table record that they ignored

**Found by** an independent test of the [majority for changes of columns](forked-column-changes.md).

**Symptom.** A node missed `ADD a`, and was the first to reach a restored etcd. Its `ADD b` succeeded, and `b` had the values of `a`.

**Cause.** The nodes that knew `a` could not freeze an etcd that they did not reach, and they acknowledged the older record.

**Fix.** A node with a newer or diverged record confirms only if etcd holds its own.

**Test.** `cql_test ForkedSchema.NodeThatKnowsALostColumnConfirmsNoOtherOne`.

**Cost.** One read of etcd for each shard when changes of a table overlap. A node without etcd then counts as silent.
