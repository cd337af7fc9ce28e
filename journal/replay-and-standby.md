# Restore to a time, and the standby: one replay for both

## Problem

A [continuous backup](continuous-backup.md) has a base backup and segments, in which each write occurs once for each replica of the source. A restore to a time and a standby both have to turn
that into tables, on a cluster of another shape, with crashes, and while the schema changes. [The manual](../docs/internals/continuous-backup.md#replay) describes the result.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| How writes get into the tables | The coordinator's quorum write, without the check for backdated writes | Building SSTables from segments, which is faster for a long replay but cannot feed a serving table that splits and moves. The check would refuse an import that the source had accepted, because a restored table has one purge mark for all its partitions |
| What a standby is | A restore job to the latest time, and then the same steps from the leader. The role is in the cluster record | A job that never ends. Job records are not resumed after `metadata rebuild`, and every shard needs the role for each statement |
| Progress | The end of the last step. A step is repeated whole | A cursor for each segment. Writes are idempotent, and a standby's step has 2 to 5 s of the stream |
| Which table gets a write | Each table record names its source, from its creation | Matching by name, with which a former leader could drop the successor of a truncated table. Keeping the source's ids, which fails when a cluster restores its own history |
| Schema of a restore | The base manifest gets the schema of the cut, and later tables get no captures. So all options of a restore apply unchanged | Replaying each schema change |
| Copies of a write | Sent to the shard that their hash selects, which remembers 200,000 to 400,000 digests | Applying all of them; see below |

## Measurements

`python -m tools.site_loss --rate 40000 --duration 40`: three nodes of one shard in each cluster, RF 3, MinIO, and all processes on 5 CPUs of a busy machine. A fourth node joins, and while
10 or 11 tablets move, all nodes and etcd are killed and their directories deleted. The variants ran alternately, three times each. The second one routes the copies too, but applies each.

| | One copy applied | Every copy applied |
|---|---|---|
| CPUs of the standby | 0.96, 1.07, 1.02 | 2.28, 2.30, 2.48, and falling behind |
| CPUs of the primary | 1.85, 1.86, 1.58 | 1.52, 1.47, 1.41 |
| Greatest lag of the standby | 13.6, 13.7, 14.3 s | 40, 39, 39 s |
| Age of the printed watermark at the loss | 5.3, 6.4, 7.9 s | 1.4, 3.6, 6.2 s |
| From the loss to the first write | 0.5, 1.4, 0.4 s | 26, 18, 20 s |

No run lacked a write from before the watermark or had a partial batch. A client of the Python driver checks about 5,000 writes by the time of their acknowledgement, and `bench verify` checks
3.6 to 4.2 million rows, to the last whole second before the watermark. The standby needs less CPU than the primary, because it parses no CQL and its batches are larger.

These runs precede the wait for a running primary (below). With it, one run at 20,000 writes/s took 19.6 s to the first write, with a watermark of 5.9 s, and lost nothing before it.

The standby's lag is that of the watermark, plus a poll interval of 1 s and one step. The floor of a replay is the replicas' cost of applying the writes; it was not measured separately.

## What the independent check found

| Find | Cause | Fix |
|---|---|---|
| A planned switchover lost the last 10 s | `promote` stopped at the current watermark, although the primary was about to archive more | It waits until the watermark has passed its start, or has stood still for 20 s |
| A restore took the rows of another cluster | It chose the newest base backup of all streams in the location | It prefers its own cluster, a standby prefers another, and any other choice needs `--backup` |
| A deleted row returned, with `gc_grace_seconds = 15` | A hidden write arrived just before the base backup, and the tombstone was purged before the capture. This case was known, and wrongly judged too rare | With a continuous backup, a repair publishes only a horizon that was announced 10 minutes earlier. Lowering both horizons would not help, since the announced one decides which writes are refused |
| A lagging standby showed an overwritten value | Only the purge of tombstones followed the replayed time, not that of expired keys | Both use `limit_purge_time` |

## What remains

- A standby does not continue after a gap, and must be restored again. A restore into the primary is such a gap. Continuing needs an import of a base backup into serving tables.
- A standby does not follow changes of roles and grants, although the stream has them.
- Nothing fences a primary that still runs.
- The delay of purges covers a base backup whose captures take up to 10 minutes, and only the repairs that ran with continuous backup enabled.
- The tables of a restore do not split during its replay, and its progress in bytes covers only the base backup. The speed of a long replay was not measured, nor was any cluster of more than four nodes.
- A former leader that is paused inside the drop of a keyspace could drop a new keyspace of that name. No test.
