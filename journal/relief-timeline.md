# Where the time of a scale-out goes

**Problem.** Relief had become slower ([private-disk-comparison](private-disk-comparison.md)), and the model printed only its total. It now divides the time, and shows each new link's use and each node's waits.
That found two causes: [false disk limits](false-disk-saturation.md), and [a busy table that moved almost whole](small-table-as-filler.md). The request queue and the split policy were not involved in the runs that were examined.

## One run

`relief --disk nvme`, 18 to 24 nodes on an idle 32-core EPYC virtual machine, with [pacing](link-pacing.md) and without read-back. It is the fastest of three; the planner still moved too much of the small table in the others.

| | Seconds | Over the floor |
|---|---|---|
| The floor: the bytes that relief needs, over the new links | 15.5 | 1 |
| Half of the initial nodes have relief; 90%; the last | 17.2; 17.5; 17.8 | 1.11; 1.13; 1.15 |
| The new links are idle, of which until data flows | 1.09, 0.27 | +0.07 |
| They carry requests, headers and unfinished moves | 0.57 | +0.04 |
| They take nodes below the level of relief | 0.60 | +0.04 |

All new links were over 90% busy from their second second. Initial nodes used 65% of a core and new ones 63%. Streaming waited for the disk scheduler for 0.2 s on a source, and for 5 s on a destination, summed over its concurrent requests.
A large move took 1.4 s from its plan to its commit, nearly all of it behind earlier moves; no handoff took over 0.07 s, and no cleanup over 0.03 s. The last node had no slower move or longer wait than the others: its turn came last.

**What stands in the way of 1.10.** A tablet is 1% of a one-core node's disk and 0.28 s of a link, and three sources share a destination. So half a tablet for each source, 0.4 s, goes below the level whatever the order is.
The planner alone needs 1.01 to 1.04 times the floor's bytes, over eight seeds with tablets two thirds that size. With the start, the requests and the 2% of the pacing, about 1.10 is this model's own limit.

## Other variants

Single runs with disks of 1 GiB, before the planner's fix.

| Variant | Over the floor | Half; 90%; last, s | Why the last was last |
|---|---|---|---|
| `relief --disk cloud` | 1.31 | 9.4; 10.1; 10.2 | 231 small moves; the start weighs twice as much at this size |
| `slow-source` | 1.62 | 9.6; 12.4; 12.6 | 254 small moves, and saturated new nodes. The last was not the slow source |
| `backup-slow-source` | 4.52 | 10.2; 11.3; 35.2 | The slow source. Its moves ended on time, from other voters' files, but the files that the backup holds must cross its own link |

## `5fd2969`

[Three runs](earlier-performance-figures.md#adding-nodes) took 1.13 to 1.15 times the floor, with 63 to 88 small moves before relief, below the share of 96. Nothing was changed for relief on one machine, and the limit above stands.
The planner had changed since the run with 174 small moves; which change ended that was not examined.

The write p99 of the median second is 2.0 times the steady one, against 1.8 earlier. The model used to count about five seconds before and after the event, in which it read all metrics, and no longer does.
In a run with `--probes` and the profile `cloud`, the p99 of the disk and of a source's event loop rose 1.8 times, and that of a wake-up on the clients' CPUs 2.5 times. Those CPUs also run the model's devices, so a part of the miss
is the model's. One run had a worst second of 14.5 times, for an unknown reason.

**A series that failed.** Four of those six runs ended with an error after their measurement, for both releases. So did all nine runs of other variants in between, before their measurement: the backups, the slow source,
`cloud`, the shared disk, and 65% of the peak with a killed, paused or slow node. The messages were not kept. The errors began with a third `--fill-cache`, after two of 32 GB, so a full disk is the likely cause. It was not confirmed, and the series was not repeated.
