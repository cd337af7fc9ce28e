# A busy leader without CPU time never resigned

**Found by** the model's variant [`slow-nodes`](slow-nodes-model.md): a leader with 4% of a core for each shard stayed for over two minutes, despite [the fix of B53](slow-leader-keeps-moved-files.md).

**Cause.** The meter compared the shard's wait for its core with its running time. But the event loop counts a preemption during a task as running time too, so a busy shard seemed to run all the time. The simulator keeps the two apart.

**Fix.** The running time counts at most as the rest of the window. The window is 2 s instead of 5, and the leader resigns 3 s after the first bad one instead of 30: at full size the whole floor is 24 s. In the model it resigns after 5 to 7 s.

**Cost.** A shorter lack of CPU time now changes the leader. Time that a hypervisor takes is still invisible.

**Tests.** `CoreShareMeter.*` in `runtime_test`, and `ALeaderThatIsShortOfCpuResignsWithinSeconds` in `balancer_test`.
