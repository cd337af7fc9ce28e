# Downloads within the budget of the inbound link

**Problem.** On [20 machines](where-the-time-goes.md), each node of a restore had 256 requests and 512 MiB in flight. They saturated its link, heartbeats were late, the leader changed three times, and the restore took 2.4 times its floor.

| Option | Verdict |
|---|---|
| Request ranges through the [receive scheduler](receiver-scheduled-transfers.md) | Rejected, not built. It needs responses of half a millisecond and their time in the handler. A store takes tens of milliseconds to the first byte, does not report it, and charges for each request |
| The round trip that TCP measures, as for uploads | Rejected, not built: a receiver sends one segment for each request, so it has few samples, and they include delayed acknowledgements |
| Compare the throughput of two windows | Rejected, not built: with a store's latency tail, a round's noise is about as large as the difference |
| A window of 1.5 times the rate times the latency without a queue, which is measured at half the window | Chosen. It uses means, so a latency tail does not shrink it, and it also works for a directory |

The first version rounded the number of requests up in the measurement too. With ranges of 2 MiB on a link of 100 MB/s it then stayed at five requests and a queue of 82 ms, because half of its window still had a queue.

The transfers' window would shrink to its minimum behind any queue of downloads. So while the link limits the transfers, downloads are paced at a quarter of it. That rule was tested only with a simulated store and reported rates.

## Result

`restore --shard-mib 640`, three nodes of one shard on 4 CPUs of a busy machine, alternately, with every row read back. The link's buffer holds 20 ms, and drops what exceeds it.

| | `d48888e` | With the window |
|---|---|---|
| Time over the floor | 1.16, 1.12, 1.14 | 1.12, 1.13, 1.12 |
| One-way delay of the link: p50, ms | 12.5, 9.0, 12.1 | 14.1, 5.1, 5.2 |
| p99, ms | 23, 21, 23 | 22, 18, 17 |

So the window costs no time, and halved the queue in two of three runs; the third was not examined. **A queue still stands,** because two ranges of 2 MiB are the minimum, and the store's TCP decides how fast each is sent.
The window bounds it whatever the number of shards is, which these runs with one shard and 32 requests do not show. In the simulator, with an unlimited buffer and 128 requests, it is under 50 ms instead of 2.7 s.
Removing it would take pacing each socket through its receive window.

## The outbound link: not built

Uploads keep `SocketPacer`, and `DelayWindow` remains the bound and the measurement of the transfers. A common outbound budget needs the link's rate, which a source cannot measure: it sees neither the round trips of the
pulls nor, without an upload, any queue. Before adding that to the requests, the queue was measured with `--probes`, in single runs of `b976fda` on a contended host (18 to 24 nodes, disks of 1 GiB):

| Variant | One-way delay of a source's link during the scale-out: p50, p99, ms | Of a new node's link |
|---|---|---|
| `relief --disk cloud` | 0.02, 0.6 | 0.02, 2.5 |
| `relief --disk nvme` | 0.02, 2.0 | 0.02, 2.2 |
| `backup` | 0.03, 2.7 | 0.03, 8.2 |
| The slow source of `slow-source` | 0.02, 3.0 | 0.02, 1.5 |
| The slow source of `backup-slow-source` | **0.68, 21.7** | 0.03, 6.1 |

A queue stands only in the last row. There the operator's upload limit equals the whole link, and uploads keep three quarters of a limit whatever the delay is, so that a backup ends when the operator expects it.
At full size a source's link was 35% used. So a budget would gain little, and it was left out.

The rows that repair and catch-up fetch are also outside the budget. A pull has one request in flight, for which the scheduler grants 16 KiB, so it would slow to 16 KiB for each round trip. Their files are inside.
