# A small, busy table that moved almost whole

**Problem.** On an idle machine, relief took either 1.14 to 1.18 times the floor, or 1.21 to 1.88. The [timeline](relief-timeline.md) separated the two kinds, in nine runs of `relief --disk nvme`:

| | Five fast runs | Four slow runs |
|---|---|---|
| Moves of under 2 MiB; the new nodes' share is 96 of 384 replicas | 117-167 | 236-346 |
| CPU-seconds of a new node; of an initial one | 8-13; 11-13 | 15-23; 9-11 |
| Link seconds that freed no space | 0.4-0.6 | 1.1-1.9 |

`positions` has 0.4% of the bytes and nearly all requests. The pass for ring shares gave the new nodes their share of it. The pass for bytes then filled each gap of up to half a large tablet with dozens of its
replicas, because they were just above the size that counts as empty. The new nodes got up to 3.5 times their share of the requests, their cores saturated, and their links idled. Moves for requests had to undo it later.
Scheduled moves start in the order of the tables' random ids, which probably decided whether that happened before relief. This was not checked.

| Option | Verdict |
|---|---|
| Raise the size that counts as empty | Rejected: the same happens just above any such size |
| Never move a small table for bytes | Rejected: a cluster can consist of small tables |
| Schedule the bytes without small tables, and add them only if a node stays over 1% from its target. An unscheduled move prefers any other replica | Chosen |

**Result.** In `SmallTableScaleOutTest`, the node with the most replicas had 34 to 56 during the scale-out, where the share is 16. Now none ever has more than the fullest initial node, and none ends with over 19.

Alternately with `f53864a`, with every row read back, relief took 1.16, 1.16 and 1.21 times the floor, against 1.12, 1.50 and 1.46; the old release has this bug too. There were 68, 112 and 174 small moves,
against 116, 247 and 362. **174 is still above the share of 96,** so another path remains, which the planner's test does not reach.
