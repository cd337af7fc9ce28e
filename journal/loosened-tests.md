# Tests that were loosened after a failure

**Found by** a review of the commit history. Each of these tests had been changed to avoid an overlap or a limit.

The demo, the fault harness and the simulator's faults are unchanged, because too few runs were possible to show that stricter ones pass reliably. Each avoided case has a small simulated test instead.

| Id | What was avoided | Test | Result |
|---|---|---|---|
| K113, K114 | Filling in one step; a scale-in to equal nodes at 90%; commands without a retry | `FullScaleInTest` | Passes with 5 of 5 seeds. It has no writes during the moves, and its disks have no speed limit |
| K116 | Seeds 157, 189 and 243 | `RackChoices/UnevenScaleOutTest` | They pass now, but K96 is not fixed: of seeds 0 to 174, seed 101 moves replicas twice. It is an expected failure |
| K119 | Long read errors while another copy is lost | `PartialRebuild.LongReadErrors*` | No row is lost. Without that limit, the simulator passed its first 39 seeds; no more were run |
| K122 | Ending both throttles after a scale-out | `BackupAfterScaleOut` | A disk returns from 69% to 94%. It must stay below 95%, drop no pin and refuse no write |
| K123 | Four uploads may end ahead of a held file | `SlowStoreUploadQueue.NoOtherUploadIsSent*` | None that is sent after the cleanup does |
| K131 | Flushes during uploads | `UploadOrderUnderWrites` | Passes |
| K131 | A catch-up during a repair | `CatchUp.AConcurrentRepair*` | Passes |
| K131 | A write behind a failing log frame | `CommitLog.WriteBehindAFailingFrame*` | It may fail too, but its repetition succeeds |
| K131 | A split during a major compaction | `Split.CancelsItsMajorCompaction*` | Existed already |
| K131 | Dead nodes that a shard has never called | `FirstWrite`, an expected failure | The shard's first write reaches the live replica, and so gets `WriteTimeout` instead of `Unavailable`. Untried: connecting before that write |
| K127 | A stall at the start of a benchmark | None | Not examined; the timeout is still 120 s |

K75 and K76 have expected failures in `tests/known_bugs/test_full_replicas.py`. In one run of the first, the full node had not stopped 30 s after SIGTERM. The cause is unknown.

An independent review found that these tests can fail, but cover K113, K114, K119 and K122 only in part: nothing bounds the fullest node of the fill, the scale-in has no load, the simulator keeps its limit, and 95% is above
the reported 92%. It also found that the mutant `lifetime_bound_from_view` had come to remove two guards. It removes one again, and a new case of `LifetimeBound` detects that.
