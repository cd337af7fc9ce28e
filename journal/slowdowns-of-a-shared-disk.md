# A short slowdown of the disk delays relief for longer

**Found** by a tester's measurement: one of three runs of `relief --disk shared`, from 18 to 24 nodes, took 2.1 times the floor and had a second with a write p99 of 612 ms. **It is not fixed,** and that run was not reproduced.

## On the shared disk

Seven CPUs of a busy machine, without a read-back. No node ended with a limit of the disk scheduler.

| Nodes | Over the floor | Worst second's write p99, ms | Limited by |
|---|---|---|---|
| 3 to 4 | 1.13 | 25 | The link |
| 6 to 12, with etcd and the tool on a node's CPU | 3.7, 2.6, 3.6, 4.1 | 24 to 33 | That CPU. The others were 45% idle, and handoffs took up to 0.96 s |
| 6 to 12, with two CPUs for those and the clients | 1.63, 1.81 | 32, 119 | The nodes' five CPUs. The second run's steady period also had a second of 67 ms |

## With a fault of all disks

`relief --disk nvme --nodes 3 --added-nodes 1 --shard-mib 1536`, whose floor is 8.4 s. The fault began 1.5 s into the scale-out.

| Fault | Over the floor | Worst second's write p99, ms |
|---|---|---|
| One stall of 0.6 s | 1.27 | 772 |
| A twentieth of the rates and 20 ms of latency, for 1.5 s | 1.36 | 174 |
| A quarter of the rates and 8 ms, for 1.5 s | 1.66, 1.43, 1.56 | 46 to 63 |
| 6% of the rates, for 2 s, on a saturated machine | 2.20, 1.66, 1.58 | 68 to 138 |

So one stall of the device explains the latency, but not the time. A slowdown explains the time: the [scheduler](disk-scheduler.md) learns the low rate, and two measurements of the same episode confirm it.
The first probe follows after 2 s, and three of them take another 1.2 s. If a probe meets a delay, the next waits for up to 15 s. A log of the limits showed 25 to 27 MB/s for 2 s after the disk had recovered.

## Tried, and not kept

After a measurement below half of the recent peak, the interval between probes was at most half of the time since then, and at least 0.5 s.
In the simulator, a device of 250 MB/s was slow for 1 to 8 s. These are the seconds until 80 MB/s flowed again, as the mean and the longest of 27 slowdowns:

| Slow rate, MB/s | Unchanged | With the rule |
|---|---|---|
| 10 | 4.0, 14.8 | 1.4, 9.4 |
| 20 | 2.6, 8.4 | 1.9, 4.6 |
| 30 | 2.1, 3.4 | 1.6, 3.4 |

It left the worst case, which is what the target is about, and its test failed for one of three seeds. It was not run on real processes.

In that seed, the node's own paced writes caused delays at a fixed period on the slow device. `SaturationDetector` took those for a throttle, limited the operations too, and lowered the bytes three more times.
The probes of a throttle last up to 4 s each. The next step is to tell those two apart, and then to add the rule.

## The demo

One run each of `--scale small`, on seven CPUs of a busy machine. The write p99 went from 11 ms to 97 in the worst second on the shared disk, and from 1.1 to 22 on tmpfs. So it rises without any disk too.
The likely cause is that no link limits the moves, so they fill the cores that all eight nodes share, and the CPU throttle starts only at 50 ms. That was not profiled, and nothing was changed.
