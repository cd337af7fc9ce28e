# How the load generator checks every answer

**Problem.** P1 and P2 are about individual writes, so a sampled check is not enough, and the generator must stay faster
than the server: over 500,000 requests/s.

**Decisions.**

- *Values are a function of the key.* Keeping the values would cost 50 bytes a row. A random walk has no random access:
  replaying it from the start of the partition costs up to 86,400 steps for one latest-position read. Levy's
  construction (a sum of triangles with hashed heights) gives step n in log n hashes. A test checks that the steps have
  the intended deviation and are uncorrelated, because correlated steps would flatter the compression figures.
- *Two bits for each row* (sent, acknowledged). A high-water mark with a list of exceptions is smaller, but the list grows
  without bound while a full disk refuses writes. It was not built.
- *Each vehicle belongs to one thread.* "Acknowledged before the read was sent" is then program order, with no clocks
  or locks. A thread's share of the rate is the Zipf weight of its vehicles.
- *Every failed write has an unknown outcome*, also after `Unavailable` or `Overloaded`, because the generator must be
  right for any server. The cost: a server that applies a write that it has refused is not caught.
- *One coroutine for each request*, and one system call for each batch. It is simpler than a table of callbacks, and was
  fast enough, so no alternative was built.

**Measured** against a loopback server that stores nothing, on a busy 32-core machine, three runs each: 0.97-1.10 million
writes/s on one thread, 3.7-4.1 million on four. At a fixed 1,000,000/s on four threads p50 was 0.12-0.14 ms, of which up
to 0.1 ms is the generator's wake-up interval.
