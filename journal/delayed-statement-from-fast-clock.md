# N59: a delayed first statement from a fast clock deleted new rows

**Found by** an independent check of [abandoned-statements](abandoned-statements.md).

**Symptom.** A client whose clock was 600 s ahead sent `TRUNCATE` as the first statement of a connection. It was delayed and repeated, and then deleted
a newer row.

**Cause.** Without a sample of the connection's clock, the timestamp counted as the send time, which was then after the repetition.

**Fix.** Such a connection can have the clock of the statement that last changed the object. The send time is the earlier of the two estimates,
unless the second is before the connection began. Testing for a timestamp in the future is not enough: a delay of 5 s hides an offset of 3 s.

**Test.** `cql_test AbandonedStatement.IsRefusedAsTheFirstOfAConnectionWithAFastClock` and `IsNotAssumedAfterAChangeByAClientWithAFastClock`.

**Cost.** After a change by a client that is N seconds ahead, another client's first statement on an older connection can be refused once, for N seconds.

**Still open.** With any clock, two truncations that are sent within 100 ms and arrive within 1 s count as [concurrent](concurrent-conditional-statements.md).
`test_delayed_truncate_keeps_newer_rows[with_a_fast_clock]` shows that.

## Without a client timestamp

Take two runs in which one connection is open and idle, and another runs `TRUNCATE` and an `INSERT`. A `TRUNCATE` without a timestamp then arrives on the first.
In one run it was sent before the other two and delayed; in the other it was sent after them. Every node receives the same bytes at the same times,
so it must do the same in both. The second run is plain use: a test suite on a driver that rotates over its connections.

Refusing in both is safe, but fails that suite on each connection. Asking the client whether it still waits needs a message that protocol v4 lacks. TCP's own timestamps
do not help, since a retransmission gets a new one and a proxy replaces them. Dating a frame by its first byte helps only if the delay falls inside its 40 bytes.
So this stays open, and one of its tests in `tests/known_bugs` delays the whole frame. Untried, and only a heuristic: treating a time in which the node
reached no peer like a pause.

**Replaced** by [order-of-schema-statements](order-of-schema-statements.md), which also has what remains.
