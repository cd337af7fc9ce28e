# K38: an added field that was created again stored a wrong value

Also recreated-type-invalidates-prepared.

**Found by** the author and an independent check of [prepared-value-changed-type](prepared-value-changed-type.md).

**Symptom.** A type gained `b int`, was dropped, created again, and gained `b float`. An old prepared statement stored 42 as 5.9e-44. And a type
that was created again with all its fields at once broke its statements.

**Cause.** The id depended only on the type's first definition, and a drop forgot the others.

**Fix.** The keyspace record keeps, for each signature, the union of all definitions that had it. That outlives `DROP TYPE` and `DROP KEYSPACE`, and the catalog updates it, so restores do too.
A type takes a signature only if no field contradicts that union in type or name. A new signature includes the type's name, so two types that begin alike share none.
Stored types keep their ids. Above 128 KiB the record loses the retired signatures, and a counter keeps new ones distinct from those.

**Test.** `cql_test PreparedId/RecreatedType.*`.

**Cost.** A field in format version 3. An `ALTER TYPE ADD` that contradicts a dropped type of the same first definition changes the id, so statements that were prepared
since the new creation fail too: they have the id of the older ones.

**Not covered.** The lineages are those of one cluster. A client that keeps its statements across the replacement of the whole cluster is protected only by the first definition.
