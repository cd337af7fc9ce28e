# The correction of an overfilled new node stopped at 1 point

**Found by** `ALeaderThatReachesOnlyEtcdResignsAndAbortsNoOtherMove`, after unrelated changes had shifted its schedule. The new node ended 1.02 points above the mean, against a limit of 1.

**Cause.** The stalled moves of the isolated node completed after the others had filled the new node. All its replicas had just moved, and such a replica moved again only while its node was over
1 point above the target. So the pass ended at 0.99 points by the planner's measure, and not within the promised 0.5.

**Fix.** A node that has begun to send while it still receives goes on until it is within 0.5 points. The test is unchanged.

**Cost.** Up to 0.5% of that node's capacity is copied once more.

**Again.** `APausedNodeDelaysNoOtherMove` later ended at 1.02 points too. There the node had been filled for a cluster without the paused one, and received nothing any more when that returned.
The rule now also holds for a node that is sending any replica that has moved before.
