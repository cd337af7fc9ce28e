# `accept-data-loss` succeeded and had no effect

**Found by** the test of [block salvage](accepted-loss-discards-intact-blocks.md). It accepts the loss within milliseconds of the damage, and in two of three runs the tablet then still waited for an acceptance.

**Cause.** The balancer clears the acceptance of an intact tablet. The command's change started a plan at once, with load reports from before the damage. Those are up to 2 s old in a large cluster.

**Fix.** After it sees a record with an acceptance, the balancer polls all shards before it plans.

**Cost.** Such a plan waits up to 2 s for a node that has just stopped answering.

**Test.** `PartialRebuild.AnAcceptanceHoldsIfTheBalancerDoesNotYetKnowOfTheDamage`.
