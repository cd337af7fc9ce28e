# A move to a dead leader was aborted 2 s late

**Found by** `Move.IsAbortedWhenItsDestinationStaysDown`, after an unrelated change made its destination the leader.

**Cause.** The next leader began to count the 30 s at its own first poll.

**Fix.** If it already knows the node as unresponsive, it counts the election too. That test shows it.

**Regression.** A run of CI then failed in `test_moves_complete_while_another_node_is_down`, whose cluster had two elections. The first leader counted those 2 s for peers that were still starting,
and resigned after 62 ms. A leader now resigns only for failures within its own term (`ANewLeaderDoesNotResignForFailuresBeforeItsElection`).
