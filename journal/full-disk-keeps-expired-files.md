# A full file system keeps the expired files of few tablets

**Found by** an independent check of the fixes for unsaved merges and moves. With four tablets and no free block, all five files stayed 80 s after their rows had expired. With eight tablets, or after a restart, they were dropped.

**Cause,** from the code. Rewrites claim the files shortly before they expire wholly, and wait for working space without a timeout. `plan_expiry` skips claimed files, although a drop needs no space.

**Open; no fix was tried.**

**Test.** An expected failure in `tests/known_bugs/test_unsaved_records.py`.
