# Schema listings omit a truncated table (truncate-hides-table)

**Found by** an independent check of [the fix for schema statements](slow-etcd-link-voids-drop.md). At a node whose responses from etcd took 100 ms longer, a tenth of the results of `DESCRIBE KEYSPACE` and `system_schema.tables` lacked a table that was truncated every 1.5 s.

**Cause.** The fence of a `TRUNCATE` puts the dropped record in the view without its successor, and a listing reads only the view. A node without etcd stays in that state.

**Open.** No fix was tried. A listing could refresh the schema after such a fence, or the fence could carry the successor. `tests/known_bugs/test_schema_listing_limits.py` shows it.
