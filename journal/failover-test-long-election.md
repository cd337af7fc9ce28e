# The etcd failover test failed during a long election

**Found by** CI. In `EtcdFailoverTest.SurvivesTheCrashOfEachMember`, the watch delivered the first of six keys and ended.

**Cause.** The test was wrong. A watch ends when every member has refused it in turn, and `TopologyWatcher` and `JobScheduler` then start another. `WatchRelay` relies on that end to watch etcd directly after an outage. The test started one watch, and so assumed that etcd elects a leader before the watch has tried all members. A split vote or a slow `fsync` makes the election longer. The CI log lacks the watch's error, but with 48 copies of the test on 16 cores, 60 of 218 runs failed in the same way, 54 of them with `no leader` as the last refusal.

**Fix.** The crash and pause tests resume the watch after its last batch, and still require each key once and in order. They record the watch requests, and fail if the watch ends before all three members have refused it. The faults, the workload and the timeouts are unchanged, and so is the product.

**Test.** Each of the two passed 42 of 42 runs, 48 at a time among the other tests of a real etcd. `ScriptedEtcdTest.AWatchEndsOnlyAfterConsecutiveRefusalsByAllMembers` checks the rule in simulated time.

An independent check confirmed the cause and tried twelve mutants. The new tests missed one that the old ones caught, a wrong URL in reconnections, so a scripted test with three members now checks each request.
