# The second delayed TRUNCATE on a connection deleted new rows

**Found by** an independent check of [abandoned-statements](abandoned-statements.md) (late-statement-passes-guard).

**Symptom.** A `TRUNCATE` timed out at a paused node and was repeated elsewhere, twice. The first was refused; the second deleted 50 of 50 rows.

**Cause.** A refusal replaced the connection's clock samples by the refused request's lag, so that a slow client's repetition succeeds. The pause then passed for a clock offset.

**Fix.** A lag is trusted only for a request that shows it again, within 100 ms, and never just after a pause or for a timestamp that has committed. Any other request gets the earliest estimate.

**Test.** `cql_test AbandonedStatement.IsRefusedEachTimeOnOneConnection`.

**Cost.** A client with a slow clock can also be refused when its statement is 100 ms later than usual, or just after a pause. One that reuses a timestamp for the same table needs a new connection.

**Not covered.** Two network delays of the same length look exactly like a slow clock.
