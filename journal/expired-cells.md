# An expired cell keeps its rank and loses its value

## Problem

Compaction should free the value of an expired cell long before the purge horizon lets it remove the cell. Replicas compact at
different times, so a compacted and an uncompacted copy meet in reads and repairs.

## Options

These were reasoned through, not measured.

1. Turn it into a tombstone. On equal timestamps a tombstone beats every value, but the expiring cell lost to one with a later
   expiry. Compaction would change which write wins, and read repair would see a difference.
2. Only clear the value. The rank stays, but a coordinator whose clock is behind the replica's sees a live cell with an empty value,
   which no client wrote.
3. A cell kind of its own, `expired`: the same timestamp, TTL and expiry time, no value, and dead on every clock.

The third is used. It ranks like the original up to the comparison of values, and wins that one, where both cells have the same
expiry time. `compute_difference` treats the two as equal once that time has passed, so compaction causes no repair traffic.
`CompactPartitionTest` checks both properties on random partitions.
