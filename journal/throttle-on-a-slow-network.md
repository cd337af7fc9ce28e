# The CPU throttle held moves back on a slow network

**Found** in the [run on 80 machines](proof-on-positions.md): the throttle was active for 62% of the new nodes' shard time while their busiest shard was 65% busy, and the median node took 1.6 times the floor.

## The model

`small-rows --nodes 3 --added-nodes 1 --shard-mib 1536 --replicas-per-core 60 --load-fraction 1.2`, which has files of about 250 KB. The kernel had no `netem`, so a temporary program replaced each link by two TAP devices, on the node's own core.

| Of the 80 machines | In the model |
|---|---|
| Tens of milliseconds in the tunnels | Each direction of a link delays by 9 ms plus an exponential 4 ms, which is drawn again every 100 ms. The steady write p99 is about 135 ms |
| The tunnels' CPU time | That program, and a thread that takes another 15% of the core |
| Stolen time | `SIGSTOP` for 19% of the time, in pauses of 6 ms on average |

With the first delays that were tried (6 and 8 ms), the new node was throttled for 54 of 56 s while it used 20% of its core, and relief took 5.0 times the floor. A temporary log of each period showed three causes.

## Causes

1. **Only a shard at the floor learned the latency of the network.** A coordinator with idle time never reaches the floor, so its threshold stayed at 50 ms, and it flagged its calls as late for good. Every shard that it called,
   and that was short of CPU, stayed at the floor whatever it had learned itself. There it began one move per second; a shard of the large run needs two.
2. **The threshold followed the troughs of the latency.** It fell after each quiet period, and rose only after nine periods at the floor in a row. So a latency that varies around it stayed late for much of the time.
3. **A shard that ran for 1% of the time and waited for 2% counted as short of CPU,** because it waited for over half as long as it ran.

## Options

| Option | Verdict |
|---|---|
| A coordinator learns when its own requests have been late for 3 s, whatever its level | Chosen. Its flag has by then held every shard that matters at the floor for 2 s |
| Count only consecutive late periods, or let each other period cancel two | Built first. The new node's latency hovered at 50 ms, and it learned after 11 s. Now only a period below the margin cancels |
| The threshold falls only after 2 s below its margin | Chosen |
| A threshold that also rises slowly in every late period | Rejected, not built: a long scale-out would raise it to the maximum even where the throttle works |
| A shared core needs a wait of a third of the period | Rejected: a lightly loaded shard on an overloaded machine no longer followed its callers. A tenth is chosen |
| Scale the least CPU delay with the learned latency | Rejected, not built: it would end the throttle in a real overload, where the threshold is at its maximum |

## Tests

In `BackgroundThrottleTest`: `StopsReportingAConstantLatencyWithoutBeingThrottled`, `LeavesTheFloorIfALatencyWithAnotherCauseVaries` and `IsInactiveWhileAShardOnASharedCoreIsMostlyIdle`. Each failed before the change.

## Gain

Three runs each, alternately, on a busy machine. No request failed. Five runs read back all 158 million rows. The read-back of the last one with the old rules failed, after its nodes had been given idle CPU priority:
they lost the cluster time. The oldest window expired before the event in all runs, which the model reports as `missed_expiry`.

| | Old rules | New rules |
|---|---|---|
| Relief over the floor of 8.4 s | 4.67, 3.94, 3.08 | 2.36, 2.21, 2.42 |
| The new node was throttled, s | 38, 31, 15 | 5.9, 2.0, 6.1 |
| Write p99 of the worst second, over the worst steady one | 1.53, 1.13, 1.13 | 1.04, 1.12, 1.01 |

The cost: a real overload that lasts raises a coordinator's threshold even if that shard is not throttled itself, as it did before on one that was. `CpuShortage.*` passes unchanged.

## What stands in the way

- With round trips of 50 ms, the boot takes 3 s and the receive window another 2 to 3 s to open. Neither grows with the data.
- A new node starts with a threshold of 50 ms, so on such a network it can be throttled for its first 6 s.
- Afterwards the link is 60 to 70% full. The shard often has no request to send, because each of its four or five moves spends round trips on its snapshots and its handoff. A shard of the large run needs a fifth of this rate.
- At full size the boot (3.5 s of a floor of 24) and the clients' share of the link (about a sixth) alone come to 1.35 times the floor.
