# Purging expired data without a repair

**Problem.** Expired files waited for `gc_grace_seconds` and a repair of all replicas. With 76% unexpired data the disks filled, and one dead node
stopped expiry on the others. Rewriting a file without its values needs no agreement, and suffices for payloads. In narrow rows the keys and
timestamps stay, and they must: an absent replica may hold an older version with a longer TTL.

**Options.** Decided by argument and by `models/lifetime_purge.pml`.

| Option | Verdict |
|---|---|
| Drop a marker if the local files show one TTL | The older version can be only on the absent replica (mutant 5) |
| Refuse writes with another TTL, or shorten it | Breaks programs that work today |
| A bound in each tablet record, fenced like the purge horizon | A raise would need every replica, so one dead node would fail writes |
| A bound in the table record. A write raises it first; a replica reads it linearizably before it purges | Chosen |

The bound is on expiry time minus write timestamp, not on the TTL, because a write with an old timestamp and the usual TTL also outlives newer ones.
The read is the fence: a replica that has read bound L after time T purges what is older than T - L and had expired by T. The model shows that each
part is needed: the time before the read (mutant 4), the read instead of the watch (3), the limit on expiry times (6), and that a read takes
its time after its replicas have answered (7). Everything that such a marker hides has expired, so the rule is independent of moves, rebuilds, backups
and overlapping files.

**Costs.** The first write that outlives the bound needs etcd. A margin of 1/256 of the TTL, from 1 s to 5 minutes, keeps client clock skew from causing that.
The bound never falls, so one write without a TTL ends early purging for its table. Tombstones keep their grace period, because it is documented to
hide late writes; so each file now records its latest deletion time.

**Which files to rewrite.** The three expiry times of a file count markers as rows, so a file looks the same after its values are gone, and a few large
values among permanent rows do not show. The former `last_reclaim_time` skipped runs for that reason. Each file now records the share and the expiry times of its
value bytes.

**Steady state.** Narrow rows take about 10 bytes, so filling 128 MiB in 90 s needs about 120,000 writes/s, and 32 MiB about 29,000; both saturated one
shard of a virtual machine. With 16 MiB (a commit log of 240 KB) on disk, a node that returned from its outage never caught up: it flushed 55 times a second and
held a fifth of the rows, and writes failed in the following scale-out. With 32 MiB on tmpfs and 16,000 writes/s it caught up. A margin of 2 s kept 2.0% of
expired data with one-second windows; 1 s keeps 1.0%. The tool first derived the unexpired bytes from the row count, but the size of a stored row
differed by 3 points between replicas of the same data, so it uses the figure from file metadata.

**The node that returns** exceeds the limit of 4 points, and no change that was tried fixes that. Each of its flushes mixes all windows and starts to
expire at once, so some expiry rewrite is always due. Those go before merges, and each cuts its run into smaller files. With narrow rows the merges
starve: the node stayed near 95% for 90 s, and its log and manifest grew from 2 points to 4. These are single, shortened runs on a shared virtual
machine, with one-second windows for the payloads. No write failed.

| Change | Narrow rows: worst excess | Two minutes after the return | Payloads: worst excess |
|---|---|---|---|
| None | 8.4 points | Unexpired data had fallen from 88% to 52%, for an unknown reason, and was rising again | 6.9 points |
| A flush of more than 24 windows writes one file | 8.3 | 5,362 files, 5.7 points | |
| Merges of small files go before expiry rewrites | 8.6 | 410 files, 4.5 points | 14.9, because now the rewrites starve |
| Both | 7.8 | 528 files, 3.3 points | |
| Both, and one job cuts all mixed runs that are due | 8.1 | 494 files, 3.5 points | |

Either fixed order starves one kind of job, so none was adopted. Not tried: choosing by the bytes freed for each byte read, a catch-up that sends
one window at a time, and a manifest that shrinks.

## The returning node, solved by copying files

**The fall from 88% to 52% was block rounding.** It recurred with the old code, and no log had a rebuild. Unexpired bytes count whole blocks, and the cuts had made
files of about 2 KB. So the node looked full with under half of its rows, and its catch-up paused until merges had freed the blocks:

| Seconds after the restart | Files | Unexpired, in blocks | Sum of all file sizes |
|---|---|---|---|
| 5 | 5,822 | 86.2% | 39.9% |
| 11 | 1,521 | 49.8% | 42.5% |
| 15 | 3,833 | 87.6% | 58.9% |
| 65 | 488 | 88.0% | 90.0% |

I had planned a catch-up that pulls one window at a time. It was not needed: a catch-up now copies the source's files, which are already cut by window.
These are single shortened runs with an outage of one TTL, on a virtual machine that ran two at once.

| Scenario | Rows, as before | Files |
|---|---|---|
| Narrow rows, 32 MiB: worst excess; time to catch up | 7.4 points; about 50 s | 3.1 points; under 3 s |
| Narrow rows, 16 MiB on a disk | Never caught up | 3.0 points; under 3 s |

**The first version copied rows twice.** It trusted the number of missed rows that the other replicas reported. That includes expired rows, and goes to both halves of a split, so
it allowed the same rows again from a second source or from a source's compaction output. With payloads, in a table that split during the outage, the node went to 96% while its peers had 88%.
A file is now copied only if the file lists of both replicas confirm that most of its rows are absent, and the peak is 90%. That variant still has a worst excess of
5.3 points, and 4.4 on a node that stayed up. Its table was still growing and splitting, so it is not the steady state.

**The tool had an error of its own.** It read `space`, and then scanned the directories. A node that copies files gains up to 15 points a second, and that gain counted as excess. It
now reads `space` before and after each scan, and also checks each of those reports by itself.

**The first full runs failed all the same.** The shortened runs with narrow rows had stopped the node while its disk was still empty.

| Run | Worst excess | Cause | Change |
|---|---|---|---|
| Narrow rows | 7.5 points | The catch-up fell back to single rows. No log said why; most likely the first copy was refused, since the node restarted at 92% and copies had the limit of moves | Copies have the limit of writes, wait up to 10 s for space, and log a fallback |
| Payloads | 44.8 points, 6 s after the restart | Half of 12,000 expired files were still being deleted, in competition with the copies | A round of copies waits for pending deletions |

With those changes the full runs pass on idle machines, with 3.6 and 3.9 points. The 3.9 came in the second period, before the outage. On a machine with all cores busy,
the deletions still took 6 s, against the tool's 5. A plain loop deletes 4,800 such files a second there with 4 threads, and 6,500 with 16; I kept 4, because more delay the commit log.
