# One scheduler for the disk

**Problem.** On disks that a cgroup limits to 125 MB/s and 3,000 operations/s, the write p99 of a scale-out was 37 ms, against 4.7 without the limit. I/O had no class. The only controls were two
write-backs of 1 MiB for each shard, and a pause of 3 ms between the log's writes of zeros. Both are deleted.

## Options

| Question | Option | Verdict |
|---|---|---|
| Control | A bound on requests in flight, alone | Rejected, not built. A throttle serves at full speed and then stalls for up to 100 ms, whatever the depth is |
| | A learned rate, alone | Built first. Work that stays below the bandwidth never shows the rate, and a commit still waits behind 1 MiB. This was reasoned, not measured |
| | A learned rate, a learned request size, and a window that starts at one request | Chosen |
| The log | Never waits | Rejected: logs alone exhaust 3,000 operations/s. In the simulator that is a p99 of 75 ms, and 7 with paced commits |
| Finding cached reads | `RWF_NOWAIT`; `cachestat` | The first starts the I/O, and the second needs Linux 6.5. `mincore` costs four system calls, so client reads are not counted |
| Where | A `FileSystem` that wraps the real or simulated one | Chosen. The cost is that a queued request cannot be cancelled |

## What went wrong

All in the simulator, whose disk has a latency tail of its own, so that the p99 is 6.8 ms without background work.

| Version | Write p99, ms | Cause |
|---|---|---|
| Every slow request is a delay, and any delay between probes keeps the next probe from ending early | 32 to 170 | Isolated slow requests made each probe run until the queue was full |
| A request that was overtaken is no delay, and requests in the draining queue are ignored | 6.5 to 9.4; 42 to 45 on a throttle with both limits | A probe without a delay removed the limit, and a probe that ended left the throttle without an allowance |
| Probes grow step by step, and 200 ms at 85% follow a delay | 7.0 to 7.3 on that throttle | |
| A slower device was blamed on its operations first | 10.7 after it became fast again | The wrong limit made requests larger. A standing queue now counts against the bandwidth first |
| A probe that was neither served nor ended by a delay changed nothing | | A device of 250 MB/s stayed limited to 119, below a probe of 358. Such a probe now sets the limit to what was served |

The changes within one row were not measured separately.

## Results

`DiskSchedulerTest`, one seed. "Without" ignores the limits and the request size, which is close to the earlier code.

| Device | Write p99 without, with, ms | Background MB/s, with |
|---|---|---|
| 1,000 MB/s, 8 shards | 34, 6.7 | 943 |
| 125 MB/s with a queue: writes; reads | 67, 7.1; 67, 7.4 | 118; 117-126 |
| A throttle of 125 MB/s and 3,000 operations/s | 198, 7.1 | 114 |
| 125 MB/s, no clients | | 124.8 |

So a saturated disk with clients gives up 4 to 7% of its bandwidth. The real scale-out above had a write p99 of 3.7 ms in its median second, and 14 in its worst, in one run on a busy machine,
before the window started at one request. The CPU throttle of the one new node that was read had stayed at level 0.

**The target of 1.5 times the steady p99 is missed.** Single runs of the scale model on a busy machine: 3 to 4 nodes, cloud disks, no read-back.

| Variant | Over the floor | Write p99, read p99 of the median second, over the steady ones |
|---|---|---|
| No scheduler | 1.12 | 3.5, 3.9 |
| A window that starts at two requests | 1.12 | 2.3, 2.7 |
| As committed | 1.11 | 3.2, 3.9 |
| Requests of 64 KiB, a threshold of 2.5 ms, and a slower window | 1.14 | 3.8, 4.0 |

The differences are probably noise. With the scheduler, about 1% of the source's commits took over 1.5 ms and 0.1% over 3 ms, while clients had a p99 of 6 to 9 ms. So the disk is not what they wait for.
The link is the bottleneck in that model, and is the likely cause. The lower threshold also set wrong limits on operations.

## Not done

- A disk that becomes faster is followed only at the next probe, after 2 to 15 s.
- A cancelled compaction waits for its queued request, which can take over 250 ms on a slow disk with many shards.
- The new nodes of the real run learned limits on operations of a quarter to a half of the true one, so their commits waited for 1 s of 10.
