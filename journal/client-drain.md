# Closing client connections

**Problem.** One read in a 60-minute fault run got `ConnectionShutdown` from a node that was being decommissioned and still ran. Rolling
restarts failed writes of the Java driver and gocql at their defaults.

**Cause.** The Python driver handles `REMOVED_NODE` by closing the node's connection at once, and repeats the requests in flight on another
node. Usually the leaving node sees its removal first and has stopped executing, which is why three plain decommissions showed nothing. With
three leaving nodes cut off from etcd, the driver closed connections with 4, 10 and 6 requests in flight while those nodes ran, and
**11 of 6,359 list appends were stored twice**. A node now closes its connections before the balancer removes it: 16,791 of 16,791, and no
request in flight. The leader sends the node's record along, because a node without etcd does not know that it is leaving.

The harness counted a leaving node as down from the last `status` that listed it. It now counts it from the start of the drain, which the
node logs. Attempts that are refused during the drain cannot be avoided, since protocol v4 has no message that retires a connection.

| Option | Verdict |
|---|---|
| `IS_BOOTSTRAPPING` for new requests, then close (before) | gocql repeats no request. Java fails those that cross the close |
| `DOWN` first | Python and Java ignore it while they have a connection; gocql closes with requests in flight. Not built |
| `REMOVED_NODE` first | Only Java closes gracefully, so only Java gets it. A driver reconnects only to nodes that it knows, so a node never announces itself, and none is announced while half are down |
| Hold the responses until the client is idle, then send them and close | Kept for other drivers. gocql's workers wake before it reads the end of the stream, and send again; requests still failed |
| The *other* nodes hold their responses for 100 ms | Chosen for gocql: its workers wait elsewhere, and the node closes idle connections |

Most of gocql's failures had another cause. A restart between two probes produced no `UP`, and after `UP` gocql sleeps for 10 s unless the
server's minor version is at least 2. A quick rolling restart left it without any node. A changed boot count now produces `UP`, and a node
with gocql clients stops no sooner than 13 s after another has returned.

| Failed and successful writes; 8 restarts of 4 nodes, 32 threads, one run each | Java 4.19 | gocql 2.2 |
|---|---|---|
| cb33e49 | 51, 71,364 | 685,676, 97,128 |
| `REMOVED_NODE` for Java, own responses held, `UP` after every restart | 0, 289,024 | 302,933, 153,795 |
| Others' responses held, and the 13 s | 0, 230,331 | 0, 779,911 |

The Node.js driver needs [another error](restart-fails-node-requests.md).

## Clients that send without waiting

Holding responses helps only a client that waits for them. The Rust driver with 10,000 writes/s on a fixed schedule failed at the first stop, with `BrokenConnectionError`.
No request can cross a close that the driver makes itself, so each driver's source was read for a way to cause one.

| Driver | After a node is announced as removed | Result |
|---|---|---|
| Rust 1.10 | It reads `system.peers`, drops a node that is missing there, and lets its requests end. Its control connection carries no requests | Built: the other nodes omit a draining node for this driver alone, and send `NEW_NODE` when it serves again. 20 rolling restarts of three nodes failed no request |
| Node.js 4.10 | The same, but it never drops the node of its control connection, which also carries requests | Not built: each rolling restart stops that node at least once. The driver also never refreshes by itself, so a missed `NEW_NODE` would lose a node for good |
| gocql | It closes connections with requests in flight, and by default repeats none | No message helps |

The request between nodes still says `java`, so that nodes of format version 3 understand it. They do not omit the node; the stop then waits 5 s and closes the connections as before.
