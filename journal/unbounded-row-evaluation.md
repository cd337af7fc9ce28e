# One row's evaluation had no bound (N33)

**Found by** an independent test of the documented limits. A thousand selectors on numbers of 20,000 digits held a shard for seconds.

**Cause.** The evaluation of one row or one write cannot yield.

**Fix.** Each has a `WorkBudget`. Arithmetic charges the square of its digits, and every expression the bytes of its value. Beyond the limit the statement is `Invalid`, before anything is written.
The budget counts work, not time, so a paused node refuses nothing. It is found through the thread, because aggregates, collection functions and JSON reach the arithmetic without an evaluation context.

**Cost.** One row or write can no longer have some dozens of operations on 20,000 digits, or 400 decimal logarithms.

**Still open.** Literals, and the keys and comparisons of decimals inside composite values, are not charged by their digits.

**Test.** `WorkLimit`, which has the statement of the former expected failure.
