# A test took the listener of a killed process for that of its successor

**Found by** CI, in `test_diverged_record_of_a_peer_freezes_the_metadata`: a `CREATE TYPE` failed for 120 s, each attempt after 6 s.

**Cause.** The test was wrong. `ProxiedNode` killed a node, started it again, and waited until its CQL port accepted a connection. But the kernel tears
an io_uring down after the process has exited, and the pending accept keeps the listener until then. In 12 kills on an idle machine the port accepted
connections for 9 to 52 ms after the exit. So the wait could end before the new process had begun to boot. The test then saved its snapshot of etcd
before the peer had registered. The stale node saw that registration, found that the restored etcd lacked it, and correctly froze the metadata, which refused the statement.

**Proof.** With a stand-in for the old listener, and the peer's boot delayed by 1 s, the unchanged test fails at CI's line, with the same log lines, and with
`etcd lacks version 2 of the record of node node2`. With the fix it passes under the same conditions.

**Wrong guess.** A node that stalls for over 2 s while it is cut off loses the cluster time, which could also refuse statements. With a pause of 2.6 s the test passes.

**Fix.** `ProxiedNode` waits for the log line of the new process. The file's other tests had the same race, and it could make them pass for the wrong reason, since all
expect a freeze. Each now checks the reason of the freeze.
