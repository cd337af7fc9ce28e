# A rebuild applied an old DROP KEYSPACE to a newer table (K21)

**Found by** a review of the merge of diverged records.

**Symptom.** etcd lost a `DROP KEYSPACE`. Nodes that had missed it created a table in that keyspace. `metadata rebuild` listed no conflict, and the table was deleted.

**Cause.** The drop was the newest version of the keyspace's record, and the garbage collector drops all tables of a dropped keyspace.

**Fix.** The rebuild keeps and lists a keyspace that is live in etcd and has a table there that no node knows as dropped. This also undoes the rest of an interrupted drop,
which was never acknowledged.

**Test.** `cql_test ForkedSchema.LostDropOfAKeyspaceDoesNotDeleteALaterTable`.

**A table that one branch dropped** stays dropped, because the nodes of that branch have deleted its replicas. If the drop was acknowledged, the other nodes have no quorum
for a write, unless they lower `consistency_floor`. Otherwise the client got `WriteTimeout`, after which a drop takes effect when the nodes are back.
