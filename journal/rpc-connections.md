# RPC connections and failure detection

## Problem

A paused node must be avoided within half a second, but a slow one must not have its calls failed. A call to a dead
node must fail fast, but a restarted node must be callable at once. `unavailable` must mean that no handler ran.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Silence | A ping after 200 ms without bytes; unresponsive 250 ms later. It is only a hint | Closing the connection, which fails the calls of a slow peer |
| Idle connections | Bytes on any shard's connection to the node replace the ping. One for each shard and channel would be, by calculation, 5,400 packets/s on each of 60 nodes of 6 shards, with their TCP acknowledgements | A longer interval, which delays the detection |
| Long silence | After 2 s the connection is retired: it keeps its pending calls, and new calls use a new one | Waiting for TCP, whose retransmission interval grows with the outage |
| Refused connection | A call triggers an attempt, at most one in 10 ms, and waits for it. Without calls, probes back off to 200 ms | Failing during the backoff, which rejects calls to a node that is already back |
| No answer to a connection attempt | After the first attempt (1.5 s), calls fail without waiting while attempts continue | |
| Calls before the handshake | Stay in the queue, so a rejection proves that they did not run | Pipelining, which saves one round trip for each connection |
| Too many handlers | The server keeps reading and answers `overloaded`, with limits for each verb | Pausing the reader, with which one blocked verb blocks heartbeats and can deadlock two nodes |

After a partition heals, a real connection waits for the next SYN, which is up to 1 s. The simulator does not model
that delay.

## Cost

`runtime_benchmark`, loopback, three runs on a 32-core EPYC VM with a load average of 48 to 66 from other work.
200-byte requests; CPU time of the client and the server together.

| Calls in flight | Server shards | CPU µs for each call | Calls for each CPU-second |
|---|---|---|---|
| 256 | 1 | 0.65-0.81 | 1,240,000-1,540,000 |
| 256 | 2 (half of the calls hop) | 1.8-1.9 | 520,000-560,000 |
| 16 | 1 | 3.1-4.3 | 230,000-320,000 |
| 16 | 2 | 5.7-6.3 | 160,000-180,000 |
| 1 | 1 | 41-60 | 17,000-24,000 |
| 1 | 2 | 70-77 | 13,000-14,000 |

1 MiB requests, 4 in flight: 0.37-0.67 ms of CPU each, 2.6-4.9 GB/s.

With 256 in flight the profile was flat, except for about 20% in glibc's allocator: linking conda-forge's mimalloc
replaces nothing unless `mimalloc-new-delete.h` is included. With it the cost did not change beyond the noise
(0.70-0.71 µs before). Smaller batches are dominated by sleeping and waking, which is expensive on this VM. A hop
costs more than the rest of a batched call; a connection for each pair of shards would avoid it, but would divide
each batch by the number of shards. Busy pairs have since got one: see [write batching](write-batching.md).
