# Merges on a node that cannot save its records

**Found by** an independent check of [unsaved-commit-deletes-source](unsaved-commit-deletes-source.md), on one node whose file system had no free block.

| Id | How it showed | Cause |
|---|---|---|
| unsaved-merge-loses-rows | After a restore of etcd to before the merge, a scan returned 93 of 200 rows | `merge_halves` ignores `disk_full`. The restored record names the upper half as an initial replica, so it is created again, empty |
| unsaved-merge-blocks-move | A merge across shards does not end until space is freed, so the tablet cannot leave the node | Since [the fix of K20](unsaved-move-commit.md), the moved half retries its save. That fix stays, because it prevents a loss |

**Fix** of the first, for a cluster of one node: `merge_halves` waits for the save, and the halves serve meanwhile.

**Test.** `test_an_unsaved_merge_keeps_its_rows_after_a_restore_of_etcd`.

**Cost.** The halves stay separate until the records fit or a node joins. After a restart they are not compacted until then.

**Still open.** A larger cluster relies on its other nodes to save the record, because a wait would keep the tablet from leaving the full node. It can lose the rows
if all of those are down or full too. No fix of the second bug was tried. `tests/known_bugs/test_unsaved_records.py` has an expected failure for each.
