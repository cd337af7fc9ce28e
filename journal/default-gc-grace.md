# K25: a late write revived a deleted row after 3 hours

**Found by** a review of the documentation.

**How it showed.** It was documented, and not run: a write with an older timestamp that arrives after the purge of a tombstone is
visible.

**Cause.** `gc_grace_seconds` was 3 hours by default, which a device that uploads late exceeds.

**Fix.** The default is 10 days, as in Cassandra. Expired values, and the keys of a table with a default TTL, leave the disk
without waiting for it (lifetime-purge.md). Existing tables keep their value. A write that is later still revives the row: only
keeping every tombstone forever would prevent that.

**Test.** `test_tombstones_are_kept_for_ten_days_by_default`.

**Cost.** Tombstones, and the expired keys of a table without a default TTL, take space 80 times as long.
