# An independent check

## Problem

The project's tests share their assumptions with its code. So the manual was followed as by a new user, and the promises were checked
with a client and a checker that were written from the design, the README and `docs/`, without sight of `src/`, `tests/` or `tools/`.
They are not in the repository, because they would repeat [the fault harness](black-box-fault-harness.md).

## Method

Six nodes of 2 shards and 256 MiB, in three racks, are filled to about 89%. Three more join during a throttled backup and a major compaction.
Random moves, splits, merges, flushes, compactions, repairs and further backups follow.

36 threads with the Apache Python driver, at its default consistency and without retries, record every request. They send overwrites with client and
server timestamps, TTLs, deletions of rows, ranges and partitions, logged and unlogged batches, list appends, and paged range reads in both directions.
Other threads scan and truncate tables. Each key has one writer, and each value is unique.

A seeded schedule starts a fault about every 10 s: SIGKILL of one, two or all nodes, SIGTERM, a pause of a node or of etcd, and full or one-way partitions.
One disk is wiped or rolled back. Two clocks step by 0.7 s to an hour throughout. A power loss drops a virtual machine's unsynced writes; on one
machine it is a shutdown of ext4 without a journal flush.

| Checked | How |
|---|---|
| P1, P2, deletions, TTLs, `TRUNCATE` | Each row in a read's range, present or absent, must be explained by a write that no later acknowledged or observed write has replaced. Expiry may be 1.25 s off |
| `Unavailable`, and `Overloaded` for a logged batch | The value is never read |
| Logged batches | All or none of their rows are in the final scans and in each restore |
| Backups | Up to seven are restored, and checked as a read that spans their preparation |
| `wait` | Three tables are then scanned at `ONE` through every node. Added from seed 6 on |
| P3, P5, P6, 98% | Process exits, and samples of the data directories against the log. P4 is taken from the nodes' own reports |
| Orphan files | The files on disk equal `live_bytes` after the run and after `DROP KEYSPACE`, and no unlinked file is open |

The checker can fail. It rejects 17 wrong histories at each start. In a run with `consistency_floor = 'ONE'`, which permits stale reads, it reported
403 missing values, 212 stale ones, and 791 that returned after a read had missed them.

## Runs

| Commit | Seed | Where | Acknowledged writes | Reads | Power losses of a node | Restores | Finished moves | Violations |
|---|---|---|---|---|---|---|---|---|
| `8ef184b` | 1 | One machine | 80,552 | 39,229 | 0 | 2 | 672 | 0 |
| `e2ea695` | 11 | 10 virtual machines | 202,673 | 130,739 | 9 | 7 | 933 | 0 |
| `1b7f318` | 4 | One machine | 104,454 | 56,602 | 0 | 4 | 1,083 | 0 |
| `1b7f318` | 105 | One machine, one rack | 104,414 | 57,435 | 13 | 3 | 920 | 0 |
| `c45339d` | 6 | One machine | 93,324 | 48,734 | 16 | 2 | 797 | 0 |
| `b7cc475` | 7 | One machine | 107,852 | 60,044 | 15 | 4 | 836 | 0 |
| `a321133` | 8 | One machine | 96,387 | 50,820 | 18 | 4 | 889 | 0 |
| `f72cd63` | 13 | 10 virtual machines | 185,434 | 117,827 | 24 | 3 | 936 | 0 |

About 28,000 writes of each run are the fill. Two runs first failed through mistakes of the check. In seed 1 it read a restored table with the wrong columns.
In seed 6 it counted 99 uploads ahead of a file that had left its node and returned two minutes later. In seed 13 a fourth backup failed, as documented,
because a table was truncated before its capture. The repair at the end of each run still reported 16 to 1,063 repaired partitions. The scans showed no
missing write, and the cause was not examined.

Catch-up by copying files was new, so it got a test of its own, written after its code had been read. With `gc_grace_seconds = 0`, a node misses flushed
writes and deletions, and catches up during more deletions, purges, splits, merges and a backup. After each of 45 outages on `a321133`, which copied 456
files, and of 49 on `f72cd63`, which copied 522, the scans at `ONE` and the restores equalled a model.
On `a321133`, three killed nodes of 0.1.0 with a running backup also opened with every row.

**Not covered:** peak load (the client sends about 1,000 requests/s), large disks, scale-in, damaged files, a restored etcd, TLS under faults, and
faults of the backup store. Few moves met a split compaction, at most one in a run.

## The manual

These worked from the guide alone, on `8ef184b` installed from its package:

- Restoring three rows at 91% full, a token range, a dropped table and roles.
- Naming a slow node, a hot and a large partition, a slow query and the clients.
- A host name, swapped addresses with TLS, a datacenter name, a cgroup's CPU limit, `replaces`, the warning of a fourth rack, etcd 3.6.4, and loading the alerts into Prometheus.
- An instance role and a web identity, against mocks.
- Copying from Cassandra 5.0.9 with timestamps and TTLs, and Spark's connector with its default cipher suites.

The dashboard was checked in Chromium with 3, 8 and 80 nodes.

## Findings

| Finding | State |
|---|---|
| After a bulk load the dashboard said "refuses writes in 3 s" while the disk use was flat, and did not say so once writes were refused | Fixed and checked again |
| `backup_age_seconds` counted deleted backups and those of one table. A restore of everything took the newest backup even if that had one table | Fixed and checked again |
| The copy from Cassandra silently made a row permanent that had only a key and a TTL | Fixed: it stops and asks for `--row-ttl`. The fix was read, not run |
| The guide's steps after `DROP TABLE` lost the grants, and ignored that the newest backup can be later than the mistake | Fixed |
| A file that moved between two shards of a node could escape the verification before another node deletes its stale data. Found by reading | Fixed in `ba8d5ab`; not checked again |
| With `default_time_to_live = 3`, a write that arrives 30 s late with an older timestamp is visible, although a newer version had replaced it. Without that option it stays hidden | **Open**, and [documented](../docs/reference/expiry.md). It takes a client timestamp that is older than the TTL |

## Review of changed tests

| Change | Result |
|---|---|
| The demo's count for P6 (`823a186`, `df12c5d`) | As strict: both remove uploads that were attributed to the wrong copy of a file |
| The tolerated spread of clocks (`2d11549`, `940dd1a`) | As strict: the larger spreads got tests of their refusal, and the assertion that time never goes back has no tolerance |
| Late captures (`3d60ee3`, `cbcdaf6`) | Stricter: a restore must now equal the acknowledged rows |
| `3ad2643` deleted the test that the leader yields while it handles a manifest | Weaker; `eb2f387` replaced it |
| `59a2ec0` lets writes fail in the unthrottled fill before a run on separate machines | Weaker. The report counts them, and the limit for the measured load is still 0 |
| `920bc85` reports files whose pin is handed over apart from P5, and the model of a degraded node divides by the p99 just before each fault | The same limits, but these figures cannot be compared with earlier ones |
| `0d74fa2` judges three simulated transfer tests by the median of five seeds instead of one seed | Weaker: the limits are the same, but two seeds may miss them by any amount |
| `ad04aa5` lets a backup in a fault run fail after the loss of two disks | Weaker, and accepted: the manual promises only that it survives one |
| `5584828` and `180da4c` change the scale model's use of cores and its cluster for large tablets | Its figures can be compared only with runs of the same tool |
| The other changes from `8ef184b` to `f72cd63` | No weaker limit, seed or assertion was found |
