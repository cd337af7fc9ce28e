# A scrub of local files

**Problem.** Since [repair compares digests](repair-digests.md), a repair of equal replicas reads no file. A past time window is never compacted, so nothing read it for 90 days,
and a second and a third replica could be damaged unnoticed. [storage.md](../docs/internals/storage.md#scrub) has the design.

| Question | Choice | What lost, and why |
|---|---|---|
| Who reads | Each shard, with the checksum of the whole file | A repair that reads every tenth time: it decodes rows, needs all replicas, and finds no more |
| Where it resumes | The random id of a file is its time in the period, and a start repeats the last hour | A stored cursor: one more file and format, which a full disk may refuse. It is also the shard's, so a file that moves between shards could miss both turns. Starting at the first file: a node that restarts daily never reaches the last |
| The period | 149 hours, below the default `gc_grace_seconds` | A week: a node that is down each Sunday night would always miss the same files |
| Pins | One for each read of 256 KiB | `FilePin::verify()` under a throttle would hold a file of 256 MiB for over a minute after its tablet has moved. It runs only to confirm a mismatch |

## Limits

- A file whose turn falls into an outage of over an hour waits for the next period. A process that never runs for 10 minutes scrubs nothing.
- Cached pages are not read from the device. Evicting them first would cost the hot files their cache, and a cold file, which this is for, has none.
- Simulated clusters turn the scrub off, because its timers and reads would change the history of every seed. `Scrub.*` and `PartialRebuild.ScrubFindsADamagedFileThatNothingReads` turn it on.
