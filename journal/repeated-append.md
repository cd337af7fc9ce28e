# A driver repeats an append after a lost connection (K36)

The Python driver's default policy sends any request to the next node when its connection is lost, with the same bytes and timestamp. The other tested drivers do so only for statements that are marked as idempotent.

## No server can apply it exactly once

A client sends the frame F, an append, to node 1, which applies it at a quorum and writes its response to the socket. Node 1 then loses power.

- In run 1 the response is lost. The driver sends F to node 2.
- In run 2 the response arrives. A second process on that host has built the same frame in the same microsecond, and its first attempt reaches node 2 at the same time as in run 1.

Both processes have idle connections to both nodes in both runs. The `STARTUP` of Python 3.29.3 has no client id and protocol v4 no request id, so nothing ties a connection to node 2 to one to node 1.
Whether the response arrived is known only to the client. All nodes and disks therefore have the same history, and node 2 acts alike. If it acknowledges F, the list must have one element in run 1 and two in run 2.

Equal frames are not rare: two processes that each sent 20,000 appends at once sent 47 equal bodies, in one run. Merging equal frames would lose those acknowledged writes without any fault.

## What a server could do

The earlier argument stopped there, but node 2 could answer `WriteTimeout` without applying F, which is right in both runs. It must then know of the first attempt, whose writes can still be in flight, and which with `uuid()`
in the key went to another partition. So each attempt must first store its request's digest at a quorum and then read the others', before it writes. That is two more sequential quorum rounds and one more sync
for every such write of a Python client, and the 47 equal frames would fail without a fault. It was not built.

| Other option | Why it lost |
|---|---|
| A list position from the frame's digest | It merges equal frames silently, and orders elements by client clocks, which brings back K27 |
| A client id in the prepared id | It covers no simple statement |
| Refuse an append whose timestamp precedes a node's failure | A connection can be lost without one, and the retry can arrive before the failure is known |

## Independent review

The two runs hold: no byte or time at any node differs. They exclude only a *successful* response that is right in both. "At most once, or an error" remains possible, as the last section says,
so this is a decision about cost and not an impossibility. The review looked for a client identity in `STARTUP`, the source port and the stream id; none of them links connections to two nodes.

## The fault model

A node applies each request that it receives at most once. A driver that sends a request twice has made two requests, as with Cassandra. `FallthroughRetryPolicy` prevents that, and
[`list_position`](idempotent-list-import.md) is a list write that is safe to repeat.
