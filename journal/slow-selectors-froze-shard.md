# N33: decimal arithmetic froze a shard

**Found by** an independent test of the documented limits.

**How it showed.** `log10` of 5,000 decimals held a shard for 10 s, and 6 of 7 writes through another node failed.

**Cause.** All rows of one read were evaluated without a yield.

**Fix.** The page builder suspends between rows after 10 ms, and resumes in the same result, so that a yield does not split the
read of a partition.
After 1 s it ends if its connection has closed. A first version left the rest of the result to a later read after 1 s, so that the
page could end. An independent check showed that a slow aggregate then saw half of a batch. A page can therefore exceed 1 s.

**Test.** `test_other_requests_are_answered_during_decimal_arithmetic`; the model test of paging suspends at random rows.

**Later.** The work of [one row or write](unbounded-row-evaluation.md) got a limit.
