# A statement that met a TRUNCATE had no effect at a node with a slow link to etcd (slow-etcd-link-voids-drop)

**Found by** an independent test of the metadata, as a gap in the fix of N2.

**Symptom.** With etcd's responses delayed by 100 ms, 5 of 20 `DROP TABLE IF EXISTS` succeeded and left the table. Rows expired after an acknowledged `ALTER TABLE IF EXISTS` had turned off the TTL.

**Cause.** The fence of a `TRUNCATE` sends only the dropped record. It overtook the statement's listing of the schema, which etcd had read before the truncation. The view then had no table of that name.

**Fix.** A statement whose table is missing from the view reads the name's key in etcd. If that exists, it lists the schema again. The table counts as missing only without the key,
or if the key had the same id before and after a listing, as it does during a restore or the drop of a keyspace. `CREATE TABLE IF NOT EXISTS` uses the same lookup.

**Cost.** One more read of etcd for a statement on a missing table.

**Test.** `ConcurrentTruncate.DoesNotVoidAStatementWhoseViewLacksTheSuccessor`.
