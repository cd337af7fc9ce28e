# A page with slow selectors ignored its time limit

**Found by** an independent check of the fix that stopped a slow `SELECT` from tearing a batch. A page of 5,000 logarithms took 6 to 7 s.

**Cause.** That fix removed the pause within a round, so the limit of 1 s was checked only between rounds.

**Fix.** After 1 s, a page with rows stops at the end of the current partition, which tears no batch. The rows of one partition are still evaluated to the end of the round.

**Test.** `test_page_with_slow_selectors_ends_before_its_last_partition`.

**Later.** [full-pages.md](full-pages.md) replaces this.
