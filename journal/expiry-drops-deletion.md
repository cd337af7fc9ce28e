# A deleted cell returned within its grace period (K25)

**Found by** an independent test of expiry. In a table with a default TTL, a cell was deleted and written again. After the new value had expired, a late copy of the first write was visible.

**Cause.** The new value replaces the cell's tombstone, and [the lifetime purge](lifetime-purge.md) removed that value's marker after the TTL, long before `gc_grace_seconds`.

**Fix.** A cell tombstone gets [a copy that no value replaces](null-value-raises-lifetime-bound.md). The first fix raised the table's lifetime bound instead.
Row, range, partition and collection tombstones are stored beside later values, and never had the bug.

**Replaced** by [backdated-writes](backdated-writes.md), which also covers a value that was only overwritten. Retained deletions are still read, but no longer written.
