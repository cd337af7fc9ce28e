# `restore --partition` restored nothing for some keys

**Found by** reading, in an independent test of backups.

**How it showed.** For a key with a short tuple or an IPv4-mapped `inet`, copied from `SELECT JSON`, the restore was `complete` and its table empty.

**Cause.** Several encodings of a key have the same JSON but different tokens. The restore selected only the one of `INSERT JSON`.

**Fix.** It selects all that differ by omitted trailing nulls or the form of an IPv4 address, at any depth.

**Test.** `tests/integration/test_restore_key_encodings.py`.

## Keys with too many encodings (restore-misses-padded-varint)

The keys are in the job's record, so their number is bounded, and a `varint` with redundant bytes has no bounded set of encodings. That fix also missed a `boolean`
stored as `0x02`, and silently cut its list at the bound.

| Option | Verdict |
|---|---|
| More encodings | Covers only bounded padding |
| Refuse such key types | Ends `--partition` for the ordinary keys of those tables |
| An error for a key that matched nothing | Fails valid selections of absent partitions, and misses a key that is stored in both forms |
| Always read the whole table | Exact, but makes the quick undo of a deletion as slow as a full download |
| List the encodings if all fit, and otherwise read the whole table and compare the keys as JSON | Chosen |

**Cost.** With a `varint` or `decimal` in the partition key, `--partition` downloads the whole table. It still needs disk space only for the selected rows.

**Test.** `backup_test Types/RestoredKey.*`; the two expected failures that it replaces showed the bug.
