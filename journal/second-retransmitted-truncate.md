# The second retransmitted TRUNCATE of a connection deleted new rows

**Found by** an independent check of [equal-retransmission-delays](equal-retransmission-delays.md) (second-retransmitted-truncate-commits).

**Symptom.** A client's packets to one node were dropped for 4 s and later for 5.5 s, with no request between the outages. The second late `TRUNCATE` deleted 50 of 50 rows.

**Cause.** A lag that recurred after a refusal passed for a slow clock. But TCP retransmits on a fixed schedule, so outages of different lengths give the same delay.

**Fix.** Such a statement only counts as sent after the refused one arrived. A slow client's repetition therefore passes the change that refused it, but no later change.
A refused lag is a clock sample only if it is about zero, or if its timestamp is older than the connection.

**Test.** `cql_test ClientClock.DoesNotTakeARecurringDelayForASlowClock`.

**Cost.** A client whose clock has stepped back can be refused once after each change by another client, until it reconnects.

**Not covered.** A connection whose only successful requests were all delayed by as much as the statement.

**Replaced** by [order-of-schema-statements](order-of-schema-statements.md), which also has what remains.
