# A node without descriptors ignored clients silently (K107)

**Found by** the [audit of assumptions about the kernel](outside-assumptions.md). New clients hung, and the log was empty.

**Cause.** The listener repeated a failed `accept` every 10 ms and discarded the error.

**Fix.** Each listener logs the error, at most once in 10 s. It accepts again once descriptors are free.

**Test.** `test_listeners.py::test_node_logs_that_it_cannot_accept_clients`.
