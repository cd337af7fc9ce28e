# The whole-cluster simulator

## Problem

The module tests force races that their authors thought of. The promises needed a check that knows nothing of the
mechanisms, over enough schedules to meet the rest: 10,000 seeds and a million moves.

## Decisions

- **A model of single cells, not a second reconciler.** Every write has its own timestamp and a value derived from
  it, so a returned cell names its write. A read is wrong if a newer write to that cell was acknowledged before it began, or
  if the cell is absent without a deletion or expiry that could explain it. Replaying the history through
  `merge_partition` would be shorter, but would share that code's bugs and cannot express an unknown outcome.
- **One exemption, from the documented contract.** A write that is still being sent `gc_grace` after a newer deletion may
  reappear. With `gc_grace` of 6 s and pauses of 16 s that is reachable, so the checker bounds it by the request's end.
- **Dense and sparse periods.** A move takes about 5 ms of simulated time, and a purge needs a repair every 20 s. A
  uniform rate either misses the races or spends its CPU time on requests.
- **Time bounds in their own phase.** Under overlapping faults almost any delay has an excuse, and a checker that
  tracks the excuses checks little. P4 to P6 are measured without faults, with compactions stalled for the whole phase.
- **One process for each seed.** An abort or an endless loop costs that seed and not the run.
- **Duplicates at the client.** TCP and the RPC layer deliver at most once, so the duplicate that can occur is a
  driver's retry through another coordinator.

A seed costs about one CPU-second, simulates about 58 s, and commits about 350 moves.

## Findings

| Finding | Rate | Fix |
|---|---|---|
| A backup failed after a nearly full disk made it drop the pin of one file three times | 1 of 1,500 seeds | Dropped pins no longer count as failed uploads |
| After 13 s of read errors an intact file stayed marked as damaged until a restart. With a second replica being rebuilt, the tablet never recovered | 1 of 400 seeds | The probe goes on, and clears the mark when the file verifies |

Three kinds of failure were the simulator's own, and changed it:

- Filling the disks without waiting for responses overloaded a shard with 1 MiB of memory. The fill now keeps 8
  writes in flight.
- It decommissioned the only node of a rack, which `node decommission` refuses. It now adds a node to that rack first.
- A backup failed on a file that injected errors kept unreadable. That is the documented result, and is accepted
  only if the job names the read error.

## Planted bugs

Each patch of tests/mutants was built into the simulator, and seeds 1 to 200 ran in batches of ten until one failed.

| Mutant | Failing seed | Violation |
|---|---|---|
| `no_forwarding` | 6 | P2 |
| `acknowledge_before_sync` | 2 | progress: a node does not start |
| `leaked_pin` | 1 | no orphan file |
| `move_waits_for_compaction` | 5 | P4 |
| `release_at_end` | 2 | P6 |
| `upload_order` | 3 | P6 |
| `early_purge` | 9 | deleted data never returns |
| `purge_without_overlap_check` | 1 | deleted data never returns |
| `rebuild_from_one_survivor` | 5 | P2 |
| `close_order` | 119 | deleted data never returns |
| `serve_after_commit_timeout` | 185 | P1 |
| `rebuild_without_fence`, `merge_replays_flushed_records` | none | |
| `capture_purge_horizon` | not measured | |

Those that fail late or not at all are guarded by the module tests that force their races.

## Sweeps with logged batches and repeated losses

Each sweep ended early, when a fix had changed the schedules.

| Commit | Seeds run | Failed seeds | Cause | Change |
|---|---|---|---|---|
| `b34f667` | 1,500 | 1098 | The first logged batch failed because a node left while it created the log | The creation is retried |
| `b34f667` and that fix | 2,800 | 3223 | A directory sync failed after `identity` was renamed. The next boot used the file, and a power loss removed it; the node never started again | A loaded identity is synced |
| | | 1728 | Test fault: a move was the first reader of a file that the simulator had corrupted | Only an abort that names such a file is accepted |
| | | 2761 | Test fault: 14 s of read errors count as a lost replica, and overlapped a rollback | Such errors count as a permanent loss |
| `b85bc0b` | 7,800, with 2.87 million moves | 3439, 6400 | The creation of the log conflicted with a change of its replication factor | Also retried |
| `5409fc5`, with batched writes | 2,200 | 1470 | A capture that ended after its backup kept its pins until the next check, 5 s later | They are checked at once |
| | | 1961 | A backup used its three attempts on one transient read error within 40 ms | A repeated read error is retried for 20 s |

A second engineer reviewed the two test changes and replayed both seeds. Seed 2761 also shows a weakness of the product, which is open: a
damaged replica is deleted when its rebuild starts, although most of it, or all of it after a transient error, is readable.

## Seed 4215: waits for space that add up to the timeout

On full disks and without a fault, a write timed out instead of being refused. Its tablet moved every 10 ms. Each handoff redirected the
waiting write, and each retry waited for half of the remaining time again, until the last call had 3 ms. The same series
hits a write that is only slowed and would fit, and the successive groups of a large batch; `FullDiskWriteTest` forces all three.

| Option | Result |
|---|---|
| Send the age of the request, and count the wait from its start | Not built: a field in every write, and every caller with a loop has to pass it |
| No wait in the last 500 ms before the deadline | Chosen: one rule at the replica covers every caller. A write with a timeout below 500 ms is never slowed, and is refused as soon as it does not fit |

## Scale-in

`decommission` always added a node first. `scale_in` runs the real `node decommission` command instead, with its refusals. Of seeds 1 to 300,
83 completed one with no node added, and 25 saw a refusal.

Seed 629 then stalled. The command had accepted 15.8 MB for 15.1 MB of space, because a replica of 0.9 MB was moving to a
full node, and the model counted it there. The move aborted. The check now ignores the moves that leave the node.

## Tests that passed only with their own schedule

Any change of the source changes every schedule, so a deterministic test with a 5% dependence on its seed is a test that fails one change in 20.
To find them, a scratch build added a number from the environment to the seed of every `Simulation`. The short tests
ran with 60 such offsets, and the long and parameterized ones with 1 to 6.

| Test | Failure rate | Cause | Change |
|---|---|---|---|
| `FixedSeeds`, all batches | 12%, computed | 121 of 300 seeds reach the rarest mark | A batch runs further seeds until it has every mark |
| `ExpiredWindows` | 13 of 65 | Two outputs of 8.5 KB round up to more blocks than three inputs | Compares exact sizes |
| `CleanupPreemptsAnUploadInProgress` | 7 of 65 | It moved the tablet whose file was uploading | Moves another |
| `EveryListedBackupIsIntact...`, seed 17 | 7 of 40 | Too few deletions started. 200 steps instead of 40 did not help | Lets the jobs finish and runs another round |
| `SourceServesNothingWhileTheOutcomeIsUnknown` | Once | 12 seeds missed one of three outcomes | It and two similar tests run until they have seen each |
| `ServesWithOneReplicaDown` | 1 of 65 | The crash was not detected yet | Waits for that |
| `ForwardsACatchUpWrite...` | 1 of 65 | The reset came after the connection had closed, so the original request could still arrive | Resets first |

`early_purge`, `leaked_pin` and `acknowledge_before_sync` were detected by random histories. Each now names a directed test,
which detected it with all of 30 offsets.
The other 14 mutants were each detected with all of 20 offsets.

After these changes, seeds 1 to 200 and 1,386 others, from 5,001 and from 7,001 on, passed.

## The first complete sweep

Seeds 1 to 10,000 at `5f68790` (2,982,946 moves) had three failures of two causes.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 850, 1979 | A tablet of the batch log has no majority | With two active nodes for a moment, the log dropped to two slots while the tables kept three. The next loss was then one too many | The log keeps as many slots as any table |
| 6492 | A tablet with RF 1 never splits | Its table was placed before a decommission and committed after the drained node was removed | The commit is conditional on a key that each departure changes, and the table is placed again |

Conditions on all node records would pass etcd's limit of 128 operations, hence the one key.

## A sweep after the audit of outside assumptions

About 8,500 seeds at 4e02bec and 951b89a had three failures.

| Seed | Cause | Fix |
|---|---|---|
| 1123 | A restore did not report the space that its merge lacked | See restore-progress.md |
| 5162 | The simulator read a restored table through a node whose watch was delayed. Its clients bypass the CQL layer, which refreshes the schema in that case | The check refreshes it too |
| 6678 | A stream pin kept a moved tablet's files for over 2 s, shortly after a rebuild of that tablet. A source ends a snapshot that nobody closes only after 20 s | It also ends the snapshot once the destination gains its vote |

My first version of the last fix ended the snapshots of every voter. But a voter opens them too, to replace a damaged file, and about one
seed in eight stalled. An unclosed snapshot of that kind still lasts 20 s.

With these fixes, seeds 1 to 10,000 pass at 6ae463b.

## Sweeps after the space work

| Commit | Seed | Cause | Fix |
|---|---|---|---|
| `8ef184b` | 496 | The saved records doubled their files on a full disk | See [disk-space-allocator.md](disk-space-allocator.md) |
| Just before `1b7f318` | 2289 | A node was killed in its first start, between writing a manifest slot and syncing it. The next start saw the full size and did not sync. 45 s later a power loss emptied the still unused slot, and the node never started again | A start also syncs unused slots and log segments |
| | 2025 | With one of three nodes down and another's clock wrong, the leader lacked the cluster time for a moment. It took the backup's first captures for late ones, found overwrites and failed it. I first suspected a lost pin, but no capture had been repeated | It waits for the time before it judges a capture |
| `c45339d` | 30731 | As 2289, with a log segment | The same |
| | 4752 | A read repair ended its batch after 64 KiB instead of before, and a log that takes 95 KB at once refused it | It ends before |
| `4064caa` | 7432 | A backup's file lists passed a quarter of a 1 MiB shard while the leader's file system was full | Open. `Spool::spill()` should retry for a while |

About 12,000 seeds ran on eight builds, at 4 to 6 CPU-seconds each on virtual machines. None passed 98% after the first fix. Seeds 1 to 2,000 pass at `f72cd63`.
