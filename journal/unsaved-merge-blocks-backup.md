# An unsaved merge blocks backups

**Found by** an independent check of the fixes for unsaved merges and moves. After a merge on a single node without a free block, a backup was still `preparing` after 75 s. This is a regression of those fixes.

**Cause.** The halves now stay apart until the merge is saved, and a capture takes only the replica at the first token of a tablet.

**Open; no fix was tried.** The change is kept, because the [old bug](unsaved-merge.md) lost rows, and free space ends this one.

**Test.** An expected failure in `tests/known_bugs/test_unsaved_records.py`.
