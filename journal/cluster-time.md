# Cluster time

**Problem.** Every node decided by its own wall clock. One clock that was two days fast destroyed 498 of 1,000 unexpired rows on all
replicas and stored a purge horizon in the future. With 5 ms of skew, 90 of 100 sequential updates without client timestamps were lost.

## Options

| Option | Result |
|---|---|
| Stop a node whose skew is large | Not built: a few milliseconds already reorder writes |
| Correct each clock by its offset from the median wall clock | Not built: two coordinators' errors add, and the median jumps from one right clock to another when a third steps |
| Adopt the greatest time seen | Not built: one fast clock decides |
| One time master | Not built: its monotonic clock is a single clock again, and chrony can slew that by 8% |
| Every node measures every other | Not built: a million calls for each round at 1,000 nodes |
| The median of five nodes' copies, which run on monotonic clocks and are slewed toward the majority of wall clocks | Chosen. It is continuous, so intervals around it order requests. At 1,000 nodes a source gets 1,000 calls per second |

Nothing is stored. A stored high-water mark would make a wrong time permanent, and needs a writable disk. After a full restart the
first majority starts from its earliest possible time, after waiting for the spread of its clocks, so one slow clock cannot set the time back.

## What failed

| Found by | Fault | Change |
|---|---|---|
| Estimator test | A forward step reached the nodes a round apart, and reordered writes meanwhile | Nodes withdraw their estimate for two rounds |
| Estimator test | With a monotonic clock at twice the rate, old samples of former sources hid the drift; the lower bound was 89 ms ahead | Drift is taken from the current sources |
| Estimator test | Of two nodes, the right one slewed toward the fast one | No slewing while the drift is abnormal |
| Existing tests | Repair took its start time before the first exchange, from a lower bound of 1970, and ran at once | It waits for synchronization |
| Simulator seed 211 | Two nodes 2.6 s apart opened their ports while they waited out the spread | The start waits |
| Reading the callers | Backups used the upper bound of an unsynchronized node, which is only its wall clock | `get_guaranteed_upper_bound` |
| Independent check | A table that was created as soon as nodes 2 and 3 had registered fixed the first node's wrong day for good | A join makes the time of a cluster without tables provisional |
| Independent check | After a full restart of two of three nodes, one 8 s slow, a TTL of 20 s ended after 11.9 s, when the third node stepped the time forward | Not fixed. The tolerated spread fell from 10 s to 5 s. Slewing instead would misorder server and client timestamps for hours |

With each node deciding by its own clock again (`tests/mutants/local_wall_clock.patch`), 11 of the first 24 simulator seeds fail.

## Cost to write latency

Three nodes of one shard on an 8-core VM, RF 3, `tabletdb bench --profile reference --rate 6000` for 4 s. One binary had temporary
switches for the time service and for client timestamps, and the variants ran alternately. Median and range of three runs, in ms.

| Data on | Timestamps | p50 without cluster time | p50 with it | p99 without | p99 with |
|---|---|---|---|---|---|
| Disk | client | 0.75 (0.73-0.98) | 0.76 (0.59-0.82) | 1.65 (1.33-3.87) | 1.61 (1.11-2.23) |
| Disk | server | 0.70 (0.63-0.92) | 0.74 (0.69-0.81) | 1.41 (1.13-2.85) | 1.84 (1.31-3.44) |
| tmpfs | client | 0.28 (0.27-0.32) | 0.27 (0.26-0.29) | 1.04 (0.58-1.75) | 0.76 (0.44-0.96) |
| tmpfs | server | 0.27 (0.25-0.29) | 0.39 (0.39-0.43) | 0.66 (0.59-0.98) | 0.72 (0.62-1.26) |

The bounds were 0.14 to 0.38 ms apart. On disk, 0.1% to 2.6% of the writes with server timestamps had any wait left after their
replication. On tmpfs nearly all had, which costs 0.12 ms.

An earlier series was disturbed: without cluster time its p50 on disk ranged from 0.59 to 2.69 ms. With server timestamps it gave 1.47,
2.69 and 0.59 ms without cluster time, and 2.79, 2.88 and 0.79 ms with it; in those two slow runs under 0.2% of the writes waited.
Separate machines were not measured. There the bounds are about one round trip wide, and replication takes at least one.

## A bare majority with one slow clock

An independent check restarted all of three nodes, the third one last, with one clock 8 s slow. A row with a TTL of 20 s expired after 11.9 s,
because the time started from the slow clock and stepped forward when the third node came. Never stepping would leave server timestamps seconds
behind those of clients for hours. So, while a node is absent, the clocks must now agree within 0.9 s, which is below a step and the unit of a TTL.
