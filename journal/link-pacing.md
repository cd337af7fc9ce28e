# Pacing transfers below the link's rate

**Problem.** The write p99 of a scale-out was 2.5 to 3.5 times the steady one. The [window](receiver-scheduled-transfers.md) keeps a link full by keeping a queue on it: 0.6 to 1.2 ms at the median and 3 to 5 ms at the
99th percentile. A request that a new node coordinates passes that queue twice.

**Experiment first.** A build paced its requests at a rate from an environment variable, which shows what a perfect estimator would give. `relief --disk nvme --probes`, no read-back:

| Cluster | Variant | Link queue: p50, p99, ms | Write p99 over the steady one, median second | Over the floor |
|---|---|---|---|---|
| 3 to 4, busy machine | Window | 1.17, 3.9 | 2.21 | 1.11 |
| | 94% of the link | 0.03, 1.3 | 1.10 | 1.18 |
| 18 to 24, idle machine | Window, two runs | 1.0-1.2, 3.3-4.5 | 2.76, 2.46 | 1.15, 1.14 |
| | 96%, two runs | 0.02, 0.8-0.9 | 2.05, 1.98 | 1.17, 1.18 |
| | `LinkPacer`, one run in another session of that machine type | 0.02, 0.6 | 1.73 | 1.15 |

The other runs of those series were dominated by [a small table that moved whole](small-table-as-filler.md). So the link's queue is about half of the rise. The rest is spread: the p99 of a durable write goes from 1.3 to 2.2 ms,
that of a source's event loop from 0.8 to 1.3 ms, and that of a wake-up on the clients' CPUs, which also run the model's devices, from 0.7 to 1.2 ms. Those alone are 1.6 to 1.7 times.

| Option | Verdict |
|---|---|
| Replace the window by a rate that delay lowers | Rejected, not built. Every such controller here collapsed on busy cores, and a window reacts to a slow or shared source within a round trip |
| Keep the window as the bound, measure the rate while its queue stands, and pace at 98% | Chosen. Delay never lowers the rate directly, so the worst case is near the window's behavior |

| What failed | Change |
|---|---|
| A queue counted only if every response of 100 ms had waited. That rarely held, and a mean over a source's stall measured 29 of 40 MB/s | 80% of an interval's responses, and the median of 8 of 10 intervals |
| A pause of 2 ms after every measurement cost 3% of the link | It follows only a rate that was too high |
| On a contended host, the link idled during the destination's stalls, which a large window had bridged | No pacing while the target delay, which includes the jitter, averages over 2 ms |

In the simulator, pacing costs about 2% of the time (1.05 times the floor, against 1.03).

## Not done

- Uploads keep `SocketPacer`. Downloads now have [a window of their own](link-budget.md).
- A source's outbound link has no rate. Two destinations that pull from it at once queue there, by up to the source window's 2 ms.
- The worst second is still 3 to 5 times the worst steady one. It is usually the second after the new nodes start; the cause was not examined.

## A first measurement that is too low

`Transfer.IsNotDelayedByASlowLinkOrDiskAtOtherDestinations` failed after an unrelated change to the simulator's random choices. Other destinations briefly shared the source, the first measurement was a quarter too low,
and the probe needed most of the short transfer to correct it. The figures are that test's time over the floor, for seeds 1 to 8; its limit is 1.3, for seed 1.

| First step of the first probe | Range | Seed 1 |
|---|---|---|
| No pacing | 1.17-1.22 | 1.17 |
| 0.1%, as in later probes | 1.19-1.46 | 1.38 |
| 0.5% | 1.19-1.39 | 1.29 |
| 1% | 1.18-1.34 | 1.27; `LeavesNoStandingQueueOnceItKnowsTheRate` failed narrowly |
| 2%, chosen at first | 1.18-1.31 | 1.23 |

That only hid the cause. The intervals of a shared source vary (17 to 40 MB/s), and those of a link do not, so pacing now starts only if they agree within 15%, and the larger first step is gone.
The other test was marginal because a rate slightly above the link's left a queue that the 2% margin drained slowly. The pause now follows every measurement that lowers the rate. Seeds 1 to 16:

| | Time of `IsNotDelayed...`; limit 1.3 | Median queue of `LeavesNoStandingQueue...`, ms; limit 0.75 | Its time over the floor |
|---|---|---|---|
| Before (12 seeds) | 1.16-1.32 | 0.52-0.86 | 1.04-1.06 |
| The steady measurement alone | 1.17-1.27 | 0.52-0.83 | 1.03-1.07 |
| With the pause, chosen | 1.17-1.27 | 0.48-0.67 | 1.04-1.07 |
| Instead of the pause, a mean of the intervals near the median | 1.18-1.24 | 0.54-0.82 | 1.04-1.06 |
| Instead of the pause, 97.5% of the rate | 1.17-1.26 | 0.49-0.78 | 1.04-1.08 |
