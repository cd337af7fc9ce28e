# `node decommission` through the leaving node reported a failure (N58)

**Found by** an independent test of the node commands.

**Symptom.** With the leaving node as the only `--admin` address, as is usual with nodetool, the node left, and the command exited with 3 a minute later.

**Cause.** The node stops as soon as it is removed, so nobody was left to answer the last poll.

**Fix.** Before it starts a removal that it will follow, the client adds the other nodes' addresses from `status`, which now reports `admin_port`.
Asking in the first poll would be too late for a node without replicas.

**Test.** `test_decommission_through_the_leaving_node` fails without the fix. The original script exits with 0.

**Cost.** One `status` call. A client that can reach only the leaving node still exits with 3.
