# The reference scale-out on `positions` rows

**Questions that one machine cannot answer.** Do the relief and the latency of the scale model hold with separate disks, separate networks and several shards, when the disks hold small rows in 90 time windows?
Do 60 nodes carry 2 million writes/s through a scale-out, with a power loss and a slow disk? Does a node of 60 sustain what a node of 3 does?
