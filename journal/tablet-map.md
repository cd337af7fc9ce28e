# The tablet map is a persistent trie of versioned records

**Problem.** Every shard keeps an immutable snapshot of up to 500,000 tablet records, and a scale-out changes them one at a
time. Records also arrive out of order: from the watch, from the shard's own transactions and from peers' redirects. One child
of a split can arrive before its sibling, and a stale parent after both.

**Options.** A sorted array copies 8 MB of pointers for each change, and has no place for a parent that is still the newest
record of half its range. It was not built. A binary trie on the token's bits matches the ranges exactly: a change copies one
path, and "the deepest record on the path is the newest" settles every ordering of updates, splits and merges. The roots of the
tables are in a second persistent tree, so a tablet change copies no map of tables or nodes.

A batch would copy a path for each record. Nodes that the batch itself created are changed in place instead; the use count
identifies them, because the batch holds the previous root.

**Measured** with 524,288 tablets, 1,000 nodes and 1,000 tables (`TopologyViewTest.DISABLED_MeasureUpdateTime`, one run on a
shared EPYC machine): one change through `TopologyView::apply` 3.4 µs, the first load 197 ms, a lookup of a random token 1.1 µs.
The lookup is 19 dependent cache misses. A wider node would cut that; it has not been needed yet.

**Tablets without a table.** The first idea was to keep them in the map until the table record arrives. Then the records of a
failed creation stay in memory for ever, since a view never acts on a deletion. The map now ignores them, the watcher withholds
them until the table record, and the catalog loads a table's tablets before it shows the table.
