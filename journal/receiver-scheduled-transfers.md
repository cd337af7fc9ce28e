# Transfers that the receiver schedules

**Problem.** With capped links a scale-out took 1.25 times the floor and raised the write p99 from 6 to 49 ms. Moves pushed and rebuilds
pulled, an interruption discarded everything, a hot tablet could not move, and a rebuild sent two copies. The [source's pacer](stream-pacing.md)
could not see the inbound link that several sources shared.

**Decision.** One pull protocol, with a window for the node's inbound link and one for each source. **The latency target of 1.5 times and
the relief target of 1.10 times were not met in any run below**, and the final constants were not run on the 18-node model.

## The window

Single runs of the scale model: 18 to 24 nodes of one shard and 1 GiB, 625 Mbit/s, on a 32-core EPYC virtual machine, without reading the
rows back. In the runs marked *, the host withheld 130 to 200 CPU-seconds. Other code, including the planner, changed between A and C, so
the rows do not isolate one change.

| Controller | Link use | Relief over the floor | Write p99: steady, worst second, ms |
|---|---|---|---|
| Push with the pacer (median of three) | | 1.25 | 5.8, 49 |
| A: lower quartile of the delay, target 1 ms * | 60-90% | 1.52 | 6.6, 39 |
| A with 0.5 ms * | 65-83% | 1.66 | 10.2, 22 |
| C: minimum delay, target the larger of 0.4 ms and twice the jitter * | 96-99% | 1.55; the last 2 s had almost idle links | 6.7, 59 |
| One source at a tenth of its link: push | | 4.50 | |
| The same with A | 56-88% | 1.50 | 6.7, 18 |
| The same with C * | 95-99% | 1.31 | 5.5, 68 |

- **A collapses on delay that it does not cause.** Waits for a busy core raise the quartile. On separate machines with a round trip of 3 ms and
  a client p99 of 40 ms it moved 5 of 50 MB/s. It also took 88 of 695 healthy sources for slow.
- **B: the minimum delay of each interval.** With 3 to 4 nodes on busy machines it used 95-99% of the link at targets of 0.25 and 1 ms.
  At 0.5 ms, with a source target of only 1 ms, up to 34 of 119 moves changed their source needlessly.
- **C: an allowance for jitter** let the separate machines finish their moves in 55 to 75 s. On the scale model the link's buffer filled.
  Two feedbacks are the likely causes, and were not separated: a long queue has jitter of its own, and a new source measures its base
  round trip behind the queue.
- **The final controller** bounds the allowance by three base round trips, and distrusts a new source's base until the next calibration.
  Its constants were chosen from a grid as those that pass the simulated tests, some narrowly. A nearly final version with 3 to 4 nodes
  on a busy machine used about 95% of the link, and gave relief in 1.17 times the floor.

By the time of relief the new nodes had received 1.13 to 1.19 times the floor's bytes, counting client traffic, headers and sources that
gave more than their share. So a full link alone does not reach 1.10. With 3 to 4 nodes, targets of 1 and 3 ms gave the same p99, so
some of the latency is not in the link; whether it is in the shared disk or the cores was not found.

Not tried: pacing requests by a rate within a generous window. It would make the queue independent of jitter.

## Other results

- Replacing a dead node of 9, with C: 1.30 times the floor in one run, against about 2 with two copies on separate machines.
- A tablet that is overwritten at full speed moves at its first attempt.

## Wrong guesses

- A slow source at the head of the queue held the whole link window, so no other source gave a sample and the link looked full. Another
  source now gets one request every 10 ms.
- Forwards bypass the window, and starved the memtables of their own move. Both files and memtables may now exceed the window by
  what they lack of twice the tablet's write rate.
- Keeping only whole files does not bound what is sent again, because a tablet can be one file. Prefixes are synced at fixed offsets instead.
