# Backup: upload order and dropped pins

**Problem.** Pins keep the files of migrated tablets on the fullest disks (R35). Under an upload limit, whatever is
sent first delays their release.

| Option | Verdict |
|---|---|
| Choose a file when the previous one ends | A live file that has just started holds up the urgent ones for its whole duration: 100 s for 1 GB at 10 MB/s |
| Wait for a file's whole credit, then choose and send | The order is exact, but the file leaves in one burst, which is what the limit is meant to prevent |
| Cancel the running upload | Wastes bandwidth at every cleanup, and can starve a large file |
| Decide for each chunk | Chosen. A more urgent file starts at once and the others pause. Credit that a paused upload waited for goes to the urgent one |

At first, one file of a rank was in flight under a limit, because n concurrent uploads would release the first file n times
later; without a limit four were. That holds only if the limit is the bottleneck, and for small files the store's latency is. Now up to
four run while they add up to at most 100 ms of the limit. With a simulated store that takes 1 s for a PUT, three files end in a
second instead of one. [The gain on 81 machines](time-to-relief.md#the-third-run-concurrent-uploads) was far smaller.

That rule alone breaks the order in two ways, and a test fails without either remedy:

- An upload cannot pause after its last chunk, so four of each of three ranks could end ahead of a cleaned-up file. A check at the
  start does not bound that, because paused uploads change their rank. So under a limit, an upload that is not cleaned up pauses
  while three others have read their last chunk. Three was also the earlier bound, one for each rank.
- Paused uploads of two ranks could occupy all 8 slots, and keep a cleaned-up file from starting. There are now 16.

Three small demos on an overloaded machine had 1, 3 and 1 uploads ahead of a held file.

Each location has its own queue. With one queue, urgent files for a store that is down would block a backup to another.

**Ranking** rebuilds the queue from the ledger's list of pins, and then pauses 10 µs for each pin. An incremental index
would need an event for each state change from the ledger and from the topology; the rebuild has no state that can
drift, and the pause bounds its share of the core however many changes arrive.

**An upload holds no file between reads.** It pins the file for one chunk. A request that hangs for its whole timeout
therefore cannot delay the release of a dropped pin.

**Pins are dropped whatever the reason for the delay.** The design asks for it when the store is down. A stalled store
cannot be told from a slow one in time, and a low upload limit refuses client writes just as well, so the only condition
is the disk level. Only as many bytes are dropped as are needed, because each dropped file costs a new capture.

The first version checked the disk level every 20 ms with a margin of 0.5% of the capacity. On a simulated 32 MiB disk
a burst of 200 KB crossed that margin between two checks, and a client write was refused. The check now runs every 5 ms,
only while dropped files are pinned, with a margin of 1%. It is still a race that a burst of 1% of the disk within 5 ms
and one manifest sync would win; for a 512 MiB disk that is about 1 GB/s. Making the write path wait for the backup
would close it, at the price of a dependency from storage to backup.

The margin alone was not enough either: one compaction's reservation could take the disk from below the margin past the
client-write level in a single step. That was fixed in the disk budget, which no longer counts a compaction's temporary
space against client writes.

The race is now closed from the other side, without that dependency. The ledger counts dropped files that a backup holds,
and a write that finds no space waits while the node's count is not zero. Pins on live files could also cause a refusal,
because they held back the compactions that would have freed space; from the level at which pins are released, compaction
ignores them.

The first version of the ten-minute test overwrote 32 KB/s on three 16 MiB disks at 90%, and a write was refused after
about 25 s. The same happened, at the same time, with no backup: size-tiered compaction does not merge a small overwrite
into a large file, so overwrites fill the disk like new rows. The test then used 4 KB/s. Since overwritten space is reclaimed, it passes at 32 KB/s again (K132).

## Spare files during their first offer

A cleaned-up file of a spare capture waited for the answer to its first offer, to save an upload that the new replica would not need. On 24 machines
3 of 3,043 cleaned-up files then had 15 to 18 other uploads end ahead of them, against P6's limit of 4. By reading, the cause is an offer that fails
slowly. The exception is gone; that run has not been repeated.

## Adopted files

An adopted file had its own rank, between `cleaned_up` and `compacted`, because its sender had held it. But most adopted files are live at the
destination of a move, and their upload frees nothing. On a new node, 43 of them uploaded before the last file that only the backup held. The
pause of 2 s after an adoption, which avoids a second upload of a file that the sender is just committing, also applied to held files.

The rank now depends only on the file's present state, and the pause applies only to live files. A held file can therefore be uploaded twice,
if it is copied while its sender commits it. The log keeps the word `adopted`, because the demo uses it to tell a returned copy from a held file.

Both `UploadOrder.HeldFilesUploadBeforeLiveOnesAfterAnAdoption` and `AFileThatIsDroppedJustAfterItsAdoptionUploadsFirst` failed before.
