# Schema listings omit a truncated table (truncate-hides-table)

**Found by** an independent check of [the fix for schema statements](slow-etcd-link-voids-drop.md). At a node whose responses from etcd took 100 ms longer, a tenth of the results of `DESCRIBE KEYSPACE` and `system_schema.tables` lacked a table that was truncated every 1.5 s.

**Cause.** The fence of a `TRUNCATE` puts the dropped record in the view without its successor, and a listing reads only the view. A node without etcd stays in that state.

**Fix.** The drop marker of a truncated table names its successor. While a shard has such a marker but not the successor, its listings use the table's last definition, and it sends no `DROPPED` event.
A shard that never had the definition reads etcd, and answers `Unavailable` if it cannot.

**Options that lost.** The fence could carry the successor, but that has up to 32,768 tablet records, and redirects and a racing refresh also deliver a lone marker. A refresh alone fails at the node that needs it.
Keeping the last complete view for listings would hide new tables for as long as any table is being truncated. The whole id made a marker 150 bytes, so it has half of it.

**Test.** `cql_test TruncatedTableListing.*`.
