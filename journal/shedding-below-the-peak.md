# Writes were shed below the peak (U5)

**Found by** the [30-minute run at 70% of the peak](sustained-writes.md), in which 0.11% of the writes failed.

**Cause.** A connection's backlog ended only when no request had waited for 250 ms. Bursts at shorter intervals, each absorbed in milliseconds, counted as one
backlog, and after a second the connection was shed. Each refusal extended the backlog.

**Fix.** It also ends after three reads in a row of under 32 KiB, between which no request waited or was refused: the client's queue is then empty. One short read
would not do, because TLS records and a full TCP window also cut reads short, and an overload that is never shed collapses.

**What remains.** The age of a request is still unknown, since the queue is partly in the client. After one stall whose queue takes over a second to drain, its last requests
are shed although they have waited less. The 30-minute run was not repeated.

**Test.** `cql_test Server.RepeatedBurstsAreNotShedIfTheQueueEmptiesBetweenThem`.
