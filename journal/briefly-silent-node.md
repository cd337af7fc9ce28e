# A briefly silent node was taken for a dead one (N53, U1)

**Found by** CI, which failed in `test_remove_and_replace`, and by an independent test of the node commands, which named the cause.

**Symptom.** `node replace` refused a node that had just started: "must be active and respond". The other direction is worse: `node remove`
removed a live node that had stalled for 250 ms, and `flush` and `compact` skipped it.

**Cause.** `call_all_nodes` did not call a node that `RpcService::is_responsive` rejected. That function is a hint for choosing replicas. A new node is in etcd
before it listens, so its peers' first connection is refused, and the hint stays false until their next attempt, up to 200 ms later.

**Fix.** `call_all_nodes` calls every node; the hint only shortens the timeout to 500 ms. So `status` and `wait` also stop reporting a healthy node as down.
Commands that act on silence (`collect_loads`, `run_maintenance`) first give such a node 3 s to become responsive. One call would not do for them, because a
channel fails calls at once for up to 1.5 s after a partition has ended.

**Test.** `test_commands_do_not_take_a_briefly_silent_node_for_a_dead_one` fails without the fix.

**Gap.** An independent check of this fix found that `repair` still failed in 11 of 12 runs just after a restarted node was ready. It now repeats a tablet's repair
for 3 s after `unavailable`, which also covers a stall in its middle. The same test has that case.

**Cost.** While a node is down, `node remove`, `replace`, `decommission`, `plan`, `tablet accept-data-loss`, `flush` and each poll of `compact` take 3 s longer.
With a paused or cut-off node, each report of `status`, `wait` and the dashboard waits up to 500 ms for it.
