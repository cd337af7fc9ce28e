# An independent check of continuous backup, restores to a time and the standby

**Problem.** These features were new, and only their authors had tested them. A model that wrote none of the code read the code behind each promise, overlapped ordinary operations on real processes,
and compared what the Python driver sent and received with the promises. As in [the earlier check](independent-check.md), the scripts are not in the repository.

## Runs

The clusters had one to five nodes on two to six cores in all. The first runs used `202851d`, `b14f362` and `e524a8d`. After the fixes, one recorded run, the check of conditional writes, one run of late rows, and the
reproduction of each find but the damaged segment were repeated on `3892287`.

In a *recorded run*, five clients send inserts, deletions with a grace period of 5 s, logged batches, increments and conditional inserts, and note when each was sent and acknowledged. Nodes are killed, paused, restarted, added and
decommissioned; the store and etcd stall; the standby is killed and grows. The primary, the promoted standby and restores to random times must have each write that was acknowledged by their time, no write that was sent later, and whole batches.

| Promise | Scenario | Count |
|---|---|---|
| P1 to P3; a restore to a time and a promoted standby have the writes of their time; only the documented events cause a gap | Recorded runs at RF 1, 2 and 3 | 9 runs, 151,177 acknowledged writes, 41,446 reads, 273 restores and 9 promotions. On `3892287`: 21,736, 5,729, 19 and 1 |
| They have the schema of that time | `ALTER`, `TRUNCATE`, `DROP` and re-creation of columns, tables and keyspaces, altered types, a change of RF, counters, and extreme timestamps | 6 stages, each on a standby and in a restore |
| A gap is reported, and a new base backup follows | All nodes are killed; a stalled store overflows the buffer; a restore into the primary | 1 run each |
| Retention deletes only what no base backup needs | Writes across the end of an hour, with `--keep 2`; the only base backup is deleted | 6 restores, 2 promotions |
| A standby refuses writes and DDL, keeps its own roles, and waits for a missing mount. Bad times are refused | Also `standby` twice at once, `promote` twice, a dead node on both sides, and a stalled and restarted MinIO | 1 run each; 9 bad times |
| A backup survives the loss of a node with the rows of its captures | Overwrites, a compaction and a scale-out during the uploads, and then a kill, a removal or a pause | 3 runs |
| A backup repairs damaged reused objects | 3 objects are damaged on MinIO's disk | 1 run. It took 72 s |
| A conditional write has its whole effect, or is refused and has none | 16 plain writes that are 20 s, an hour or a factor of 1,000 ahead, under 13 conditional writes in 3 forms | 1,306 applied, 326 refused |
| Compactions keep late rows | An exact model of a time-window table, through compactions, splits and merges. Whether blocks were copied was not observed | 28 rounds |
| Each request gets one response, and a refused write is not stored | 120,000 pipelined writes while two replicas are paused for 7 s | 93,912 refused, none of them stored |
| The scrub finds damage; salvage returns only written rows, once | All 200 files of a node are damaged; a block and the index of each file are damaged at RF 1 | The scrub replaced the one file that it read in 11 minutes; 19,040 of 20,000 rows in both runs |

No write was lost on a primary, no read was stale, and no node aborted. This check did not measure P4 to P6, the throttle, link pacing, compaction for space or the control thread, and had no network partition, power loss or wrong clock.

**The cut is less exact after a restart.** The checker first allowed 3 ms around the time of a restore. For some seconds after a restart of all nodes, also once a paused node had resumed, restores then lacked the last write of a client: 22 of 201.
Where the times were printed, it had been acknowledged 3 to 12 ms before the cut. That is within the [stated limit](../docs/internals/continuous-backup.md#limits), the uncertainty of the cluster time, so the checker
now allows 50 ms for acknowledged writes, the greatest documented uncertainty. No restore had a write that was sent over 3 ms after its time.

## Finds

Each was shown on an unchanged binary. Those with a star were also run without their trigger, and passed.

| Trigger | Effect | State |
|---|---|---|
| \* All nodes restart within 10 s of a restore into the primary | No gap was reported, so later restores and the standby had that table empty | Fixed in `3ae5ae7` |
| \* All nodes restart within 10 s of a `TRUNCATE` or `CREATE TABLE` | A restore to a time between the two had the truncated rows, and lacked the new table and the later writes | Fixed in `3ae5ae7`. Several changes now cause a gap, also in a rolling restart of 2 s, and the time is refused |
| \* A tombstone hides a delayed write, both are purged, and a backup starts within 10 s of that write | The restore had the deleted row | Fixed in `ed80627`, for captures within 10 minutes |
| \* A lagging standby drops an expired key, and then replays an older write with a longer TTL | The overwritten value appeared | Fixed in `ed80627` |
| Two clusters write to one location | A restore to a time returned the other cluster's rows | Fixed in `b4fc207` |
| The clients stop, and `promote` follows at once | The last 10 s of writes were missing | Fixed in `b4fc207` |
| The only base backup is found damaged | No time could be restored, but the status showed one, and no new base backup started | Fixed in `3ae5ae7` |
| \* A tool uploads a multipart object again, with a wrong byte and its metadata | The next backup was `complete`, and its restore failed | Reduced in `1063f80` by an unusual part size. The README lists what remains |
| \* The primary is shut down just before `promote` | Its last 10 s of writes are missing, although the store has them | Open (K136). No leader is left to write a checkpoint; the standby could build one from the reports of the shutdown |
| \* The replayed writes of a restore do not fit | The job waited for 330 s, until the run ended, and writes to other tables were refused | Fixed in `3892287`: it fails after about a minute, and other writes then succeed |
| A segment is damaged in the store | Restores past it fail and name it, but `backup verify` passes | Open, and documented |

The recorded runs found none of these. Each came from reading the code.

## Changed tests

The removed and changed lines in `tests`, `tools/faults` and `tools/ci` from `d48888e` to `3892287` were read. No test file was deleted, and no older test has a weaker check, a longer timeout or another seed.

| Change | Verdict |
|---|---|
| The salvage test expects the blocks after a damaged one; the filter test also passes uncached files; the drivers also run transactions; stored clusters of versions 3 and 4 are opened | Stricter |
| `test_openapi.py` counts the commands of a second cluster; a backup test calls `truncate_table` directly; a mutant has a new context | As strict |
| The fault harness takes its required counts as a parameter | As strict: the default is unchanged |
| `JobMessage.OfAnEarlierLeaderIsRemoved`, itself new, now plants a message in a backup's record, where it had a restore wait for its store | It no longer covers a restore. The same commit removed the code that it was written for |

## The arguments

| Argument | Result |
|---|---|
| [A failed write appears after the `TRUNCATE` of an empty table](remaining-losses.md) | Not refuted. A quorum read that returns the row also repairs it, and the table is then not empty. As the entry says, it is a choice of cost |
| The Python driver repeats a write | Not refuted. For an increment or a conditional write, the two runs are the same as for an append |
| An empty node creates a cluster in a wiped etcd | The two starts cannot be told apart. But "no data is lost" holds only for the old cluster. An application that creates its schema at its start can write to the new one, and the documented remedy discards those writes. This was not run |
| [Damage of a reused object](../docs/reference/fault-model.md#backup-stores) is undetectable | It holds for damage after the last read. It was refuted for multipart objects, by the find above. A server that answers a copy from a stored checksum is not undetectable either, since a download shows the damage: trusting it is a choice of cost |
