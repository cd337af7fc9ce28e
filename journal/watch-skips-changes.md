# A compaction by an operator could make a watch skip changes (K89)

**Found by** the [audit of etcd 3.4.16](etcd-gateway.md). It was never reproduced on a real etcd.

**Cause.** etcd cancels a watch that a compaction has overtaken by a message in the connection's queue. If that queue is full, it drops the message and
advances the watch (etcd issue 17529). The 50 s lifetime of a connection covers only tabletdb's own compactions. conda-forge has no etcd with the fix.

**Fix.** The queue holds 128 batches, or 1,024 in older versions, and each connection has its own. So the first 128 batches of a connection precede any gap.
The watch reconnects after them, and a new connection gets a proper cancellation.

**Cost.** After every 128 transactions, a node's view lags by the 50 ms before the reconnection, and by up to 100 ms until etcd sends the backlog.

**Test.** `topology_test ScriptedEtcdTest.AWatchAcceptsNoBatchAfterAFullQueue`.
