# Backup: captures and completion

**Problem.** A backup must hold every acknowledged write while tablets move and split (R34), and must survive the
loss of the node that drives it. The list of captured files is large: at the target size, 64,000 captures of some
tens of files at about 80 bytes each are hundreds of megabytes (an estimate).

**Where the captures are kept.**

| Option | Verdict |
|---|---|
| In etcd, one key for each capture | Too large for etcd, which also serves every move |
| Nowhere; a new leader captures again | Correct, but a leader change silently shifts the backup to a later time. An operator who sees `transferring` and then deletes data would lose it |
| On each shard's disk | A new file format, and disk space on nodes that have none |
| In the store, as a pending manifest | Chosen. It is the manifest's format. If the store is down when the leader changes, and the pending manifest was never written, it degrades to capturing again |

**What decides completion.** The first sketch had shards report each uploaded file durably. That needs a second
durable state beside the pins, and every lost report, dropped pin, replaced disk or second leader is a special case.
Instead the driver waits until no reachable shard has pins, lists `files/`, and discards each capture that has a
missing file. The same loop then captures what is uncovered. Dropped pins, corrupt files, dead nodes and stale leaders
all take this path, and none of them can make an incomplete backup look complete. The cost is one listing request for
each 1,000 objects, twice for each backup, and that a dropped pin is replaced only after the other uploads.

**Coverage is counted by slot**, the index in the tablet record, and not by node. A replica that is captured before
and after its move is one vote.

**A listing is not proof while an upload is in flight.** In 2 of 25 runs against MinIO (2025-01-20), a healthy cluster
reported repeated captures. The early listing had shown an object whose PUT had not been answered; the driver released
the pin, that aborted the request, and the next listing lacked the object. Had the final listing been the one, the backup
would have had a hole. An upload that has sent its last chunk is no longer aborted, and the driver waits for its answer.

**Which replicas.** For each tablet the planner takes the slots whose shards have failed least and whose nodes have
the fewest captures. With an unchanged topology it repeats its choice, so the next backup finds its files in the
store. After a scale-out it can choose the third replica, whose files must be uploaded once. Choosing by a hash of the
range would be stable, but only statistically even, and the node with the most pins sets the time of the backup.

**A dropped table** at first failed the backup if it was not captured yet, which let one `TRUNCATE` cost the backup of all
other tables. It is now a later state, like any deletion that a capture includes, and the job's message names it. A backup
with no table left still fails, because it would count for retention.

**Slots are comparable only within a slot version.** A lower replication factor removes the first slot, and a merge
reorders those of the upper half, so one replica could count twice. Repair between the two captures is a second hazard: a
write on A and B, a capture of C, a repair, and the removal of A leave C a valid source whose capture lacks the write. A
capture therefore records the larger of `required_repair_version` and `merge_version`, and is combined only with equal
ones. Requiring one record version would be simpler, but every move and repair would then invalidate captures.

**Measured** on real processes: 6 nodes of 2 shards, 1,200 replicas with unflushed rows in nearly all, 1,050 MB
captured, no upload limit. The 32-core machine was shared, and its load average rose from 26 to 116 during the three
runs; the file count grew from about 4,900 to 7,500.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| From the command to `transferring` (MinIO; the directory was within 0.01 s) | 0.28 s | 0.29 s | 0.28 s |
| Upload to MinIO, to a directory | 1.8, 1.4 s | 2.4, 2.2 s | 12.7, 3.0 s |
| Restore at RF 3 (3,150 MB downloaded) from MinIO, from a directory | 2.2, 2.4 s | 3.2, 3.5 s | 18.5, 8.9 s |
