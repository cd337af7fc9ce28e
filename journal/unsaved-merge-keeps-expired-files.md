# Expired files stay after an unsaved merge or move

**Found by** an independent check of the fixes for unsaved merges and moves. All tablets of a single node without a free block merged or moved between shards, and it restarted. All 4 MB of files stayed after their rows had expired. This is a regression of those fixes.

**Cause.** A replica starts with its compaction paused, and `Reconciler::reconcile` resumes it only after the merge, which now waits for space. The kept source of a move has links to the files.

**Open; no fix was tried.** The change is kept, because the [old bug](unsaved-merge.md) lost rows, and free space ends this one.

**Test.** An expected failure in `tests/known_bugs/test_unsaved_records.py`. It covers the merge.
