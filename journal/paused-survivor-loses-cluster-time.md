# After a pause, the last live node refuses requests that need the time (open)

**Found by** an independent check of clients' requests. With two of three nodes down, a pause of 3 s makes the third answer `IsBootstrapping` at `ONE` until a peer returns. Nothing is lost.

**Cause.** A node cannot tell a pause from a forward step of its monotonic clock, so after a gap of over 2.25 s it waits for a peer. Trusting a step would expire rows early, and compaction would drop them.

**Options.** Decided by argument; none was built.

| Option | Verdict |
|---|---|
| Trust the gap if the wall clock advanced equally | Linux derives both clocks from one counter, so a step of the counter passes. `PausedNodeNeedsAPeerToConfirmItsTime` forbids it |
| Trust gaps up to some length | Rows can expire early by that length |
| Serve with an uncertainty of the whole gap | A TTL is then wrong by up to the gap, and the commit wait lasts as long |
| Ask etcd for the elapsed time | Sound only for a member on another machine, which a node cannot verify |

**Test.** `tests/known_bugs/test_cluster_time_limits.py`.
