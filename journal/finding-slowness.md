# Finding the cause of slowness

**Problem.** With one slow node, one hot partition or a 16 s query, nothing named it. Only coordinators measured latency, and a quorum
hides a slow replica from them.

| Question | Not built | Chosen |
|---|---|---|
| Which node is slow? | The replica's own execution time, which misses a slow link and most of a starved process | Coordinators time each read and write batch by destination. A node that was paused for 150 of every 180 ms showed 63 ms against 1 to 4 ms |
| Which partition is hot? | Sampling on demand, which is too late for a burst | Always on: one request in 32 enters a Misra-Gries summary. The sample is random, because a fixed stride misses periodic keys |
| Which partition is large? | A list in each file's manifest entry, which existing files lack and every backup would carry | Runs of equal tokens in the SSTable index, read on demand and cached by file |
| Which query is slow? | A ring of the latest, from which an overload displaces the cause within milliseconds | The four slowest of each minute and shard |

## Cost

Three nodes of one shard on an 8-core VM, saturated by `tabletdb bench --profile reference` for 10 s. One binary had a temporary switch
for the recording. With it on, the dashboard's five reports and the metrics were also fetched every 4 s. Eight alternating runs each:

| Recording | Writes/s, median and range |
|---|---|
| Off | 142,700 (121,000-167,100) |
| On | 143,000 (129,600-169,300) |

That spread cannot resolve 2%. `perf` on one saturated node can: the replica's recorder had 1.34% of 19,152 samples, of which 0.70 points
were the histograms and 0.56 the lookup of the tablet. The coordinator's counters are inlined, and are not in that figure.

## The forecast of refused writes

It took the lower of the growth rates over one and five minutes, so it showed 22 minutes 58 s before the limit, and it vanished while
a move ran. The highest rate of any window would instead turn one flush on a 7 TB disk into an alarm. So a short window now predicts
only 15 times its own length. The first version still raised false alarms in the browser, for a node that was already shedding tablets
and for a new node near the level; both are now left out.

## The dashboard at 8 and 80 nodes

Checked in Chromium with a slow node, a hot partition, stalled backups, a scale-out, and then 20 of 80 nodes killed. At 80 nodes of one
shard, `overview` had 165 kB and `top` 25 kB. There a nearly idle node counted as slow, so a slow node now needs 3 s of response time in total.
