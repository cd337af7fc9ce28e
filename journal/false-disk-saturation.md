# Stalls that were taken for a saturated disk

**Problem.** Relief had a long tail in some runs, up to 3.9 times the floor ([private-disk-comparison](private-disk-comparison.md)). The model now reports each new link's use and each node's waits
([relief-timeline](relief-timeline.md)). With 24 nodes on 12 CPUs, relief took 6.05 times the floor, and the links were idle for 38 of 47.5 s. New nodes had limited disks of 250 MB/s and 32,000 operations/s to
14 MB/s and 479 operations/s. **All 18 initial nodes had a limit of 800 to 6,800 operations/s before the event,** so commits waited in the steady period too.

The [scheduler](disk-scheduler.md) took any delays that recurred for 280 ms for a saturation, and the load of that moment for the capacity. Further delays lowered the limit again, and one of them ended each probe.
The guard against that needed six saturations without a gap of 400 ms, which irregular stalls do not supply.

| Option | Verdict |
|---|---|
| Exempt moves from the limits | Rejected, not built: commits would still wait, and a throttled volume would lose its protection |
| Measure only while background requests are always in flight | Rejected, not built: the log of a cloud volume always has one in flight, so it says nothing about operations |
| Require the pattern of a real saturation: a standing queue, or stalls at a fixed period | Chosen |

Two things went wrong on the way, both in existing tests. Five stalls take so long to observe that probes passed meanwhile (write p99 of 17 to 50 ms), so a known period now needs three. And beside a busy neighbor
the limit sank to 16 MB/s, so a queue that stands twice although the disk serves the whole limit now counts as another user's.

**Result.** `SetsNoLimitForStallsThatItDoesNotCause` offers 80 MB/s to a disk of 250 MB/s with irregular stalls. Before, three seeds reached 10, 25 and 47 MB/s, and commits waited for 15 to 19 s of 30.
Now they exceed 72 MB/s, and wait for under 0.1 s. On the 12 CPUs, no node ended with a limit on bytes, and relief took 3.7 times the floor (single runs); the rest was lack of CPU time.

While writes wait for a flush, flushes now ignore the limits. On separate machines, a node with 60% steal time had refused writes behind a limit of 36 MB/s.

**Cost.** A device that saturates with neither pattern, such as an SSD with irregular pauses, gets no limit; only the shard's window bounds its queue. Bursts below 280 ms no longer teach a limit.
The periodic rule was tested only against the simulated throttle.

## Waits for the CPU

On 12 machines with saturated cores, a new node's streaming stayed at 24 MB/s for 12 s with 1,000 requests waiting, on a disk of over 1 GB/s. Another ended with a limit of 3,600 operations/s. The limits were not sampled meanwhile, so the cause is inferred:
when every request waits for a core, that looks like a standing queue, and one such delay ends each probe for up to 15 s.

Six times the shard's mean wait for its core is now taken off each latency. Ignoring the samples of busy shards altogether was rejected, because an overloaded node would then forget the throttle of its volume.
`SetsNoLimitForWaitsForTheCpu` checks it. The factor was not tuned.
