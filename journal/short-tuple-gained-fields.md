# K47: a short bound tuple gained null fields

**Found by** the differential test against Cassandra.

**Symptom.** A tuple that contained a set or map, and was bound without its last fields, was read back with nulls for them. Those bytes also decide between writes with equal timestamps.

**Cause.** Sorting the sets and maps rebuilt the value with all fields of its type.

**Fix.** Bound values and literals keep their field count. A partition key and the arguments of `token` are still completed: stored rows
have the hash of that form, and would otherwise not be found.

**Test.** `cql_test Server.ShortTupleGainsNullFieldsOnlyInAPartitionKey`.

**Not changed.** A tuple in a primary key is read back with all its fields, which is the same value. A zero-length number in a bound collection is read back as it was written; turning it into null,
as Cassandra does, would lose it.
