# Single faults that failed a backup

**Problem.** The black-box fault run overwrites rows all the time, so a backup there cannot capture a tablet twice. It must survive each fault
with its first captures and their spares. The run has one rack, moves a random replica several times a second, and injects a fault every 6 to 9 s.
These ways to fail were found by reading, and each has a simulated test that failed before its fix. The failures of real runs had [another cause](#the-first-minute).

| Way to fail | Fix | Test in `backup_test` |
|---|---|---|
| A node adopts files of a second capture of one tablet, and then loses its disk. After a rebuild, replicas share files, so this took one move | A node refuses files that overlap its pins of another capture, on any shard | `SpareCapture.DoesNotShareANodeWithAnotherCapture`, `PinHandoverWithRacks.*/0` |
| The write of the capture list takes over 2 s, the backup shows `transferring`, and the leader dies | The backup stays `preparing` for up to 10 s unless the write fails | `CaptureList.IsTakenAgainIf*` |
| The list is stored, but the leader dies before the job's record says so | A new leader looks for the list whenever the record has a snapshot time | `CaptureList.IsFoundIf*` |
| The first captures end after 30 s, so a missing spare is not awaited | The wait no longer depends on that time; see below | `SpareCapture.IsAwaitedAfterSlowFirstCaptures` |
| A pause or partition of over 3 s ends a shard's retention of the batch log, and all captures are repeated | The retention lasts 15 s after its last renewal | `CaptureList.StaysValid*` |
| A node drops pins, and restarts before the leader asks. The backup can fail later, and its message omits the cause | The shard writes the note into the job's record, and reports it in every answer | `CaptureList.ReportsPins*` |

## The first minute

All four failed backups in three runs under AddressSanitizer, on four contended cores, had the same cause. The first captures had not ended 60 s after the start, so they counted as
late, and the workload's overwrites refused them. Three had met a power loss of one node, a partition and a power loss of all nodes within that minute, and each change of leader repeats
the captures. The fourth met only a rebuild, and failed after 82 s in `preparing`.

| Option | Verdict |
|---|---|
| A longer limit | Fails later. The captures of 80 machines already take about 50 s |
| Store the captures after each round, so that a new leader continues | Saves time, but a cluster can be down or slow for the whole minute |
| Start again with a new start time when the minute has passed | Keeps the wording of the promise, but never ends if one attempt takes over a minute |
| No limit, and the backup says when its captures ended | Chosen |

**This changes a promise.** The manual said that no deletion from after the first minute is in a backup; now none from after `preparing` is. The limit protected no data: the failed backup
kept nothing, and the schedule or the operator then started another, which had the same deletion. What it gave was a rule for choosing the backup from before a mistake. That rule
still holds for every backup without a message, and the manifest has the exact time. A `TRUNCATE` or `DROP` before a table's captures still fails the backup.

The batch log was retained for at most 35 s, which would have repeated slower captures for ever. An attempt that misses a batch now gives the next one twice its own duration.

## Which capture a pin belongs to

| Option | Verdict |
|---|---|
| Store the slot with each pin | Exact, but changes the storage manifest, and a split or a change of the replication factor needs more rules |
| Let the leader approve each handover | A scale-out would wait for the leader |
| Refuse every file that overlaps any pin | A second offer from the same capture would be refused |
| The first holder of the pin, which offers already carry | Chosen. After a restart a node takes all its pins for its own, and so refuses more; the sender then uploads the file itself, first |

With one replica in each rack, pins stay in their rack and the check is skipped, so the main job pays nothing for it.

## What remains

- A disk above 95% drops the pins of held files, also of spare captures. The loss of another disk then fails the backup, and its message names both.
- A node that is down for the whole wait of 15 s has no spare captures.
- Two moves of one tablet during the captures can put a capture on a node that still holds files of another.
- A deposed leader notices that within 100 ms. If it had not stored its list, it can release pins of its successor's captures meanwhile.
