# Backup: what a second capture may contain

**Problem.** A lost capture was taken again, hours later if need be, and the backup was `complete` whatever had happened in
between. After a `TRUNCATE` on full disks, a complete backup had 0 of 6,200 rows, and retention counted it. But a backup must
also survive the loss of a node, and ten minutes without its store at 90% full, in which pins do get dropped.

| Option | Verdict |
|---|---|
| Never capture again | Exact, but an append-only table would fail a backup for no reason whenever pins are dropped |
| Filter the second capture by write timestamp | Clients choose timestamps, and compaction has already discarded the overwritten value |
| Compare the old files with the replica before their pins are dropped | A scan cannot finish while a write waits for the space, and a dead node has no files to compare |
| A digest of each first capture | Reads all data for every backup, also an incremental one |
| Let compaction outputs inherit the pin, and never mix captured files with later ones | No held space at all, but overwrites could not be reclaimed during a backup |
| Record in each file when a merge last discarded a value, and scan what is not merged yet | Chosen |

`FileInfo::overwrite_time` travels with moves. A rewrite of the same value is not an overwrite. The scan merges the stored files of
all captures of the range, as a restore would, because the overwritten value may be only in the other replica's capture. A purge
can leave no file to carry the time, so a purge horizon after the snapshot time also refuses the capture. All three checks can
refuse a harmless capture, for example after a late merge of two old versions.

That refusal failed a test's backup without any later write: at 95% full, compaction merged a backlog of overwrites, which dropped the pins. Waiting for the
compactions in the test would have hidden it, and not rewriting pinned files while nothing is written would help only an idle cluster. Now each file also has
`flush_time`, the latest of its inputs, and a file that is no later than the snapshot time is not checked. A merge that also reads other files for their
deletions takes the current time.

The first version trusted any replica's files. A fault test then restored 500 later values: one replica had missed the old values, so it
recorded no overwrite, and the other two were rebuilt from it.

| Rule for a second capture | Verdict |
|---|---|
| The replica voted before the snapshot time | Failed backups after plain moves |
| The same, but only once a node was removed | Missed rebuilds in place, replaced files, and moves that take their bulk from another voter |
| A time in the tablet record | The source commits a move, but only the destination knows what it copied |
| Replaced files inherit the time of their sources | Would refuse less, but a write at `ONE` can be in the damaged file alone |
| `ReplicaDescriptor::history_start_time` is not after the snapshot time | Chosen |

The time is taken when a copy ends, because a snapshot's memtables can yield later writes. It is durable before the vote or the
handoff. A replica that replaces damaged files keeps its vote, so it first stores the maximum time, which the next capture lowers
after a crash. Moves and splits keep the time, and a merge takes the later one. A plain move also sets it if the copied memtables
had an overwrite, which no file would record.

**Spare captures.** With that rule alone, the black-box harness lost a backup to one corrupt node, and another to one lost disk:
its workload overwrites all the time. The third replica now captures too. Its files upload only if they are needed, or if they are
dropped and hold space; they are the first to be released under pressure, and are released once the range is stored. Uploading all
three would cost half as much again in the store.

**Logged batches.** A batch can run wholly between two captures, and its entry is deleted milliseconds later, so a capture of the log
would miss it.

| Option | Verdict |
|---|---|
| Refuse or delay logged batches during the captures | A backup would take the database down |
| Always keep applied entries until the next seal | Every seal would read every batch |
| A fenced flag in the log's tablet records | Needs cleanup after a crash, and another form of seal |
| A lease that delays deletions, checked afterwards | Chosen. It costs nothing without a backup. A shard that misses the lease leaves a tombstone, and the captures are repeated |

The first version trusted the absence of tombstones. A test with captures 45 s apart restored a part of a batch: the log has no grace
period, so the tombstone had been purged. The log's purge horizon is now part of the check, and the lease holds it back.

**Lifecycle rules.** S3 counts an object's age from its last write, and reports a coming deletion in `x-amz-expiration`, but not a
coming transition. So the nodes read the bucket's rules, and fall back to the header. Under such a rule a backup reuses nothing. A
server-side copy onto the same key would save the link, and was not built.
