# Single faults that failed a backup

**Problem.** The black-box fault run overwrites rows all the time, so a backup there cannot capture a tablet twice. It must survive each fault
with its first captures and their spares. The run has one rack, moves a random replica several times a second, and injects a fault every 6 to 9 s.
These ways to fail were found by reading, and each has a simulated test that failed before its fix. None was traced in a failed run.

| Way to fail | Fix | Test in `backup_test` |
|---|---|---|
| A node adopts files of a second capture of one tablet, and then loses its disk. After a rebuild, replicas share files, so this took one move | A node refuses files that overlap its pins of another capture, on any shard | `SpareCapture.DoesNotShareANodeWithAnotherCapture`, `PinHandoverWithRacks.*/0` |
| The write of the capture list takes over 2 s, the backup shows `transferring`, and the leader dies | The backup stays `preparing` for up to 10 s unless the write fails | `CaptureList.IsTakenAgainIf*` |
| The list is stored, but the leader dies before the job's record says so | A new leader looks for the list whenever the record has a snapshot time | `CaptureList.IsFoundIf*` |
| The first captures end after 30 s, so a missing spare is not awaited | The wait lasts until 5 s before the latest snapshot time. If it misses a logged batch too late to repeat all captures, those from before the wait are kept | `SpareCapture.IsAwaitedAfterSlowFirstCaptures` |
| A pause or partition of over 3 s ends a shard's retention of the batch log, and all captures are repeated | The retention lasts 15 s after its last renewal | `CaptureList.StaysValid*` |
| A node drops pins, and restarts before the leader asks. The backup can fail later, and its message omits the cause | The shard writes the note into the job's record, and reports it in every answer | `CaptureList.ReportsPins*` |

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
