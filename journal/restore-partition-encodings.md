# `restore --partition` restored nothing for some keys

**Found by** reading, in an independent test of backups.

**How it showed.** For a key with a short tuple or an IPv4-mapped `inet`, copied from `SELECT JSON`, the restore was `complete` and its table empty.

**Cause.** Several encodings of a key have the same JSON but different tokens. The restore selected only the one of `INSERT JSON`.

**Fix.** It selects all that differ by omitted trailing nulls or the form of an IPv4 address, at any depth.

**Test.** `tests/integration/test_restore_key_encodings.py`.

**Not covered.** The keys are in the job's record, so their number is bounded. A `varint` with redundant bytes has no bounded set of encodings.

## Still open (restore-misses-padded-varint)

`tests/known_bugs/test_restore_key_limits.py` shows the miss for a padded `varint`, and for a `boolean` that is stored as `0x02`. The restore selects the partition that the same literal selects in a `WHERE` clause.

No small change fixes it, and none was built. More encodings would cover only bounded padding, add reads for each ordinary key, and displace the encodings of a key's other columns.
An exact fix reads the whole table and compares the keys as values. A refusal by key type would end `--partition` for the ordinary keys of such tables.
An error for a key that matched nothing would fail valid selections of absent partitions, and miss a key that is stored in both forms.
