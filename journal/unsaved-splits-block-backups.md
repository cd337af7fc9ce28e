# Two lost splits block backups and repairs

**Found by** an independent check of the fixes for unsaved merges and moves. An empty tablet split twice on a single node without a free block, and etcd was restored to before that. Backups, `repair` and `wait` then hung, also with free space. No row was lost.

**Cause.** `finish_split` does not require the records to be saved, and only halves can be merged again.

**Open; no fix was tried.**

**Test.** An expected failure in `tests/known_bugs/test_unsaved_records.py`.
