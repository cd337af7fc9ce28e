# The least packets that a write needs

**Problem.** On 60 machines, tunnels that carry 40,000 packets/s limited the write rate ([the run](proof-on-positions.md)). Which packets are those, and which can a node omit?

## The count

Three nodes and the load generator had TUN devices, between which a small program delayed the packets and counted them by kind. Routed writes, without reads, two seconds each. All figures are packets for each write.

| Round trip, ms | Requests/s on a connection | Requests | Responses | ACKs of the client | ACKs of the node | Replication, both ways | Total |
|---|---|---|---|---|---|---|---|
| 2 | 78 | 1.00 | 1.00 | 0.01 | 0.01 | 0.30 | 2.3 |
| 10 | 78 | 1.01 | 0.93 | 0.16 | 0.26 | 0.08 | 2.4 |
| 10 | 20 | 1.00 | 1.00 | 0.02 | 0.02 | 0.09 | 2.1 |
| 10 | 8 | 1.00 | 1.00 | **1.00** | 0.00 | 0.21 | 3.2 |
| 24 | 78 | 1.00 | 0.67 | 0.05 | 0.29 | 0.06 | 2.1 |
| 24 | 8 | 1.00 | 1.00 | **1.00** | 0.44 | 0.11 | 3.6 |
| 40 | 8 | 1.01 | 1.01 | 0.28 | **1.01** | 0.09 | 3.4 |

**The least is 2, and 4 for each round trip and pair of shards:** a request, a response, and one batch and its answer in each direction. Only the client can merge requests. Dense connections are within a fifth of that.

The rest are TCP's acknowledgements, which wait for data for 40 ms. The client sends one unless its next request follows the response within that time. The node sends one if the write takes longer, or if a second request arrives first.
So what counts is the rate of a *connection*: the cluster's rate over the product of the client threads and the shards. A client with one connection for each shard of its own rack has a third of the connections.

## Holding responses (rejected)

A connection with further running requests held its responses for a fixed time.

| Round trip; requests/s on a connection | Sent by the nodes: no hold | 5 ms | 15 ms | Median latency, ms |
|---|---|---|---|---|
| 10 ms; 78 | 1.29 | 1.26 | 0.99 | 26; 30; 31 |
| 24 ms; 78 | 1.02 | 1.04 | 0.94 | 60; 63; 69 |
| 24 ms; 8 | 1.56 | 1.65 | 1.67 | 62; 62; 61 |

A third or more of the saved responses return as acknowledgements, and sparse connections get worse.

## Pings on a slow network (fixed)

**Found by** reading the code for this count. Idle connections to a node [share one heartbeat](rpc-connections.md), but one whose answers took over 50 ms sent its own pings, to renew its allowance for late answers.
A saturated network delays all answers, so it got the pings of every shard and channel in addition: by that entry's calculation up to 5,400 packets/s on each of 60 nodes. That was not measured on separate machines.

If its last two answers were both late, a connection now renews its allowance only every 32 round trips, or 4 s, and shares the heartbeat meanwhile. After a single late answer it renews as before.

**Gain.** In the simulator, four connections with a round trip of 100 ms sent 268 pings in 20 s. They now send 85, against 100 on a fast network. The result is deterministic.

**Cost.** On such a network, an idle connection notices a silent node up to two round trips later, and keeps its allowance for up to 4 s longer once the network is fast again.

**Test.** `FaultTest.IdleConnectionsShareTheirHeartbeatOnASlowNetworkToo`.
