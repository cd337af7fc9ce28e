# A disk for each node of the scale model

## Problem

All nodes of the model shared one disk, which stalled in five of six runs, or used tmpfs, which has no queue. Neither shows what a node's own
compactions and moves cost its commit log, so neither can judge a disk scheduler.

## Options

The kernel here has loop devices, FUSE and the version 1 `blkio` controller. It has no null_blk, device mapper, ublk or NBD, and `io.cost` and `io.latency`
need the version 2 controller. That left two mechanisms. Each was set to 125 MB/s and 3,000 operations/s, and measured with a durable write of 4 KiB every 2 ms
(`python -m tools.bench.model disk`; single runs of 2 s on a busy machine; p50 and p99 in ms).

| Beside it | `blkio.throttle`, loop over tmpfs | Loop over FUSE, with 0.5 ms of latency | An ideal queue with that latency |
|---|---|---|---|
| Nothing | 0.12, 0.43 | 0.75, 1.12 | 0.5 |
| 128 KiB writes at 70% of the rate | 0.12, 0.47 | 0.71, 0.86 | 0.5 |
| 16 writers of 128 KiB | **91, 105** | 15.8, 16.9 | 16.8 |
| 16 writers of 4 KiB | **0.4, 96** | 5.6, 5.8 | 5.7 |
| Rates reached | 133 MB/s, 3,116/s | 125 MB/s, 3,008/s | |

The throttle grants a budget for each 100 ms. Within it nothing waits, and beyond it everything waits for the next slice, whatever the queue's depth. A scheduler
that bounds the depth would gain nothing there, and one that learns the rate from the latency would see no signal and then a cliff. It also limits reads and writes
separately, and cannot add latency. The 37 ms that compaction was found to cost on a "cloud volume" were measured with it.

## Choice

FUSE. It costs 0.1 ms more for each operation than a loop device over tmpfs, and 0.04 to 0.09 CPUs for each node during a scale-out. It speaks the kernel's protocol
directly, because it needs five opcodes and libfuse is not in the toolchain.

- The devices run with `SCHED_FIFO` on the clients' CPUs. On a node's own CPU they would lower its peak. That placement was not measured.
- Their memory is touched at the start, so that no write waits for a page fault of the virtual machine.
- Each leaves the mount namespace after it has mounted itself. Otherwise the last one to exit could unmount ext4 on its own disk, and wait for itself. This was reasoned, not seen.
- The rates are for each core, like the link. So an operation of 1 MiB holds a one-core node's disk 16 times as long as that of a real 16-core node. The model is harsher than reality in that.

## The steady period

The first run gave ratios of 0.3: the event looked better than the steady period, whose p99 was 19 to 36 ms for its first seven seconds, and then 2 ms. `wait` does not wait for
compactions, and those of the fill were still running on the slow disk. The fill now waits for them, and `steady_compacted_mb` shows what is left.

The steady period precedes the event, because afterwards the cluster is larger. So its length is a guess, 1.5 times the floor, and is then cut to the event's length.
An event that takes longer is compared with a shorter period, which can only make its worst second look worse.

## First results

Single runs on an idle 32-core EPYC VM, with every row read back. The run of f53864a waited 251 CPU-seconds for the host, against 7, so its latencies are too high.

| `relief --disk nvme`, 18 to 24 nodes | f53864a | 0aa8c9c | Target |
|---|---|---|---|
| Relief over the floor | 1.19 | 1.14 | 1.10 |
| Steady write p99, ms | 8.2 | 2.8 | |
| Write p99: median second; worst against worst | 3.2; 2.9 | 2.5; 4.4 | 1.5 |
| Read p99: the same | 4.8; 3.9 | 2.9; 5.0 | 1.5 |
| CPUs of the devices | 2.0 | 2.2 | |

A run was expected to take 85 s, and took over 115, so a time limit ended the `cloud` runs. On 0aa8c9c, `backfill --disk nvme` failed 460,401 of the live client's requests, with a goodput of 0.53.
The backfill could send only 1.8 times its peak.
