# One lost checkpoint made every later time unrestorable (CS4)

**Found by** an independent check of the [fix for damaged segments](damaged-segment.md). One checkpoint was deleted from the store. `backup verify` passed, the status showed no gap,
and `restore --time latest` had 0 of 200 rows.

**Cause.** A checkpoint had one copy. A reader took a time without one for a gap that the leader had recorded, and the verification ends at such a gap. The leader never read what it had written.

| Option | Verdict |
|---|---|
| Only fail the verification | The rows still cannot be restored, although every segment exists |
| Let each checkpoint repeat the previous interval | A checkpoint is a gap or complete as a whole, and every reader of the keys would have to know of the overlap |
| Publish a gap checkpoint for the loss | It would stop a standby that has long replayed that time |
| **Store it twice, under keys that differ in the last bit of the nonce** | Chosen. An earlier release reads the two like the checkpoints of two leaders |

**Fix.** Checkpoints, schemas and the entries of hours have two copies, and a reader takes the other one of a damaged or missing copy. Checkpoints adjoin, so a time that none covers is a loss: it fails `backup verify`.
The leader lists one hour of checkpoints each minute, shows such a loss as a gap, and starts a base backup. It stores the entries of the stream and of the current hour again, whose loss hid everything behind them.

**Tests:** `LostObjects.*`.

**Cost.** One more `PUT` for each checkpoint, so one in about 5 s, and for each schema. Listings of checkpoints are twice as long, and the leader makes up to two more of an hour each minute.

**Limits.** The objects of an earlier release have one copy. The loss of the newest checkpoints of a stream that has ended looks like an earlier end; a restore names its time.
Without the entry of such a stream or of its base backup, a restore to a time is refused, and the verification takes the backup for a plain one.
