# A static value made a catch-up split a batch below 4 MiB (static-value-splits-catch-up)

**Found by** an independent check of [the fix of catch-ups](catch-up-splits-batch.md).

**Symptom.** A batch of 3.6 MB with a static value of 1.2 MB had reached one replica, which died during the catch-up. Reads then returned 22 of its 24 rows.

**Cause.** Each page of a partition repeats its static cells. The destination had not written them yet, so it fetched them again, and each copy counted against the limit of one write.

**Fix.** `append_page_pieces` merges the static cells of a later page into the partition's first piece. So they are held and counted once, even if one changes between pages.

**Cost.** Each page still transfers them. The pull of a large partition with few other differences now goes on to its end or to the limit of 5 s.

**Test.** The third batch of `ReplicaPull.NeverShowsAPartOfABatch`.
