# Open problems

What is known to be missing, slow or left alone. The figures are in the entries named.

## State of every bug

Each fix since `ad0f51c` has its own entry; search this directory for its id. `tests/known_bugs` has an expected failure for each open bug, unless its row says "no test".

| State | Ids |
|---|---|
| Fixed | N2-N6, N8, N10-N15, N20-N23, N25-N32, N34-N36, N39, N40, N43-N46, N48-N50, N52-N55, N57, N58, N60, N61, N63, N64; K13, K14, K20, K37, K44, K112; L2-L7, L9, L11, L12, L15, L20; U1, U3 |
| Fixed by `ad0f51c`: its script or test passes | N1, N16, N24, N37, N41, N42, N47, N56; K1-K12, K15, K26-K29, K31-K34, K39-K42, K52, K53, K65, K66, K68-K72, K74, K79, K88, K90, K99, K106, K118; U2 |
| Fixed by `ad0f51c` according to its entries or its code, and not run again | K30, K48, K49, K64, K94, K95, K98, K102-K105, K108, K109 |
| Not reproduced | L1 (moves and rebuilds apply chunks to a memtable, so they cannot write N60's file; N61's fix covers RF 3), L8 (no `Invalid` in 32,000 requests beside three `TRUNCATE` loops) |
| Limits, not bugs | K45, K55-K58, K86, K91 |

Later finds that are fixed: repair-skips-replica, wait-misses-backlog, truncate-during-factor-increase, write-fails-truncate, removal-during-floor-raise,
deletion-fails-backup, moved-pins-share-one-node, roles-restore-does-nothing, three of the [import of lists](import-of-lists.md), speculative-truncate-runs-late,
added-field-invalid-at-stale-node, removed-node-starts-first, batch-log-blocks-removal, repair-refuses-ready-node, copy-starts-as-original,
bumped-etcd-resumes-jobs, other-cluster-deletes-uploads and manifest-declared-size.

Regressions of these fixes, found by independent checks and fixed: upgrade-invalidates-prepared, concurrent-conditional-ddl-fails, list-removal-removes-other-scale,
etcd-rotates-to-dead-member, orphan-revives-deleted-rows, orphans-fill-disk, accepted-rollback-blocks-file-replacement, unreadable-object-stops-backups,
slow-select-tears-batch, speculative-drop-deletes-new-table, ddl-refused-after-pause, store-errors-fail-backup, old-rollback-marker-revives-rows,
orphan-waits-for-dead-node, stale-repair-at-even-factor, rollback-discards-intact-blocks, etcd-stays-on-slow-member, import-stalls-on-replaced-lists, import-undoes-list-replacement and import-never-ends-after-rollout (by an error that names the row and the remedy).

**No independent check yet:** the fixes from slow-select-tears-batch to etcd-stays-on-slow-member in that list, import-undoes-list-replacement, manifest-declared-size, K134,
and the undoing of `accept-data-loss` by a stale report. K25, L3, L7 and L12 were only read. Each earlier round of checks found regressions, so these come first.

### Open losses and wrong answers

| Id | What remains | Next step |
|---|---|---|
| N18, N19 | A request that reads over 1 MiB of a partition takes several rounds, and can see half of a batch. Read repair of a slice can spread half of an update | Snapshots that replicas keep between rounds |
| N59 | A statement without a client timestamp that the network delays on an open connection, and a connection's first statement from a fast clock | For the clock: apply the pause rule, or the lag of the overtaking statement. Creations and truncations within 100 ms, and alterations within 1 s, may also commit in either order |
| K38 | An altered type that is created again. Also the regressions recreated-type-invalidates-prepared and recreated-table-invalidates-prepared, which are errors and were kept because K38 stored wrong values | [prepared-value-changed-type](prepared-value-changed-type.md) |
| K18, K22 | A rollback without a witness. Not tried | Peers store the positions that they saw; clear `is_initial` before the first write |
| N62 | A node that is rolled back by one boot together with etcd (rollback-with-etcd-votes). Not tried | A random id for each boot |
| N9 | A wiped etcd forgets an accepted loss (metadata-rebuild-drops-loss-markers). Not tried | Keep the loss in the tablet record |
| N7 | A removed node starts alone after a restore of etcd | No node serves after its start until a majority answers |
| K21 | A minority no longer forks a tablet, but diverged records are not detected | A history hash in each record |
| K19 | etcd and all disks are rolled back together | Needs an outside witness |
| K35, K36, K46, K47, K67 | See [open-request-bugs](open-request-bugs.md); only K47's `bigint` is fixed | There |
| K25, expiry-drops-deletion | A write later than the grace period, now 10 days, or than the default TTL | A cell would have to remember that it replaced a tombstone |
| N17 | Files of format 1 above 1 MiB. No test: the fixtures cannot write one | Rewrite them in the background |
| K23 | Shards under 4 GiB, and the rewrites at boot | [log-write-shares-sector](log-write-shares-sector.md) |
| K24 | A damaged footer or root, and files of format 1 | [accepted-loss-discards-intact-blocks](accepted-loss-discards-intact-blocks.md) |
| K16 | A pause of another cluster, a removed node or a mount. No test: it needs a pause of 10 minutes between two instructions | [paused-deletion](paused-deletion.md) |
| K17 | A reader that may not write a lease | [backup-leases](backup-leases.md) |
| import-races-whole-lists, import-keeps-emptied-rows | See [import-of-lists](import-of-lists.md). No test: a late write of an earlier run, and version numbers as timestamps | There |
| K43, K51, K100 | `allow_auto_snapshot` only warns; `compact --detach` is forgotten; a restore omits grants silently | Show the real value; a flag in `ReplicaDescriptor`; a note in the job |

### Open outages

| Id | What remains |
|---|---|
| K54 | The revocation now fails and names the cut-off node, which still honours the old right. Its regression test shows that |
| N33, N38, N51 | The work of one row is unbounded; statements that use a huge column, and all scans past a huge set; a capture needs a flush |
| K83, K84, K85, L19, K101, K107, K134, L18 | Not tried |
| L17 | The check sums all nodes, so one rack can still fill (factor-increase-ignores-racks). No test: it takes 101 s |
| backup-reads-ignore-throttle | A regression of K13, kept because a `complete` backup that cannot be restored is worse |
| slice-reads-slow-beside-deletes | A cost of [slice-read-repair-tears-batch](slice-read-repair-tears-batch.md), kept because that was a wrong answer. No test |
| overload-memory-still-exceeds | [On two cores](overload-memory-margin.md) `test_write_overload.py` passed only 2 of 6 runs: one exceeded the memory, and three failed after the last phase, one of them with `ENOTCONN`. The causes are unknown |
| unreadable-object-stalls-jobs, backup-hung-mount-has-no-message, restart-fails-node-requests | Not tried. The Node.js driver repeats a request only after `Unavailable` |
| spark-fails-on-empty-page, restart-aborts-spark-sql | No test: each needs Spark for a minute or more. A page without a row also outlasts the Java driver's 2 s |
| K73, K75-K78, K89, K92, K97 | Partly fixed by `ad0f51c`, or not reproduced. No test. K89 needs etcd 3.4.31; K92 keeps the documented limit but not the brief's; K97 only warns |
| U4-U8, K50, K59-K63, K80-K82, K87, K93, K96, K110, L10, L13, L14, L16, L21 | Not examined again, and no test. Most need load on idle cores. The sections below have their last state |
| K111, K113-K117, K119-K133, K135 | Loosened or missing checks that are unchanged. The 60-minute fault run and the run under ThreadSanitizer are still due |

### Leads

None of these was run, or it was seen only once or twice.

- A rebuilding replica may flush files at epoch 0, which then count as repaired. At RF 2 or 4, an unrepaired rolled-back replica may count as enough for a removal.
- `save_view` takes a full disk for success, which may reopen K20. A second freeze may exchange no node records. Orphans are deleted without verifying their successors' checksums.
- Another cluster's backup that is stuck in `preparing` stalls retention. A backup does not wait for its lease.
- A suspension that stops the monotonic clock may give stale timestamps, and hide a restore of etcd.
- A node that missed a raise of the lifetime bound may purge early after a restore of etcd. Without etcd, writes that raise it may starve others.
- An abandoned `DROP IF EXISTS` whose repetition did nothing leaves no record, so it may drop a table that is restored later.
- `restore --partition` restores nothing for a short tuple key or an IPv4-mapped `inet`. A `--table` schedule stops once one table is dropped.
- `wait` returns before a raised floor is repaired. `replaces` skips the capacity check. A node with wrong S3 keys adopts pins that it cannot upload.
- A read that omits a huge value repairs none of the omitted cells.
- Checks that became narrower: `LateCapture` no longer meets a lagging third replica, and K20 has only a simulated test.
- Importing rows without values raises the lifetime bound to 57 years. `sstable_fuzzer` no longer covers the checksums of format 1.

## Safety

- Cluster time is not stored, so a restart of all nodes adopts the majority's clocks. With a node absent, one slow clock can then put it up to
  0.9 s behind the true time, but never behind its own earlier value, because the nodes first wait out that difference
  (`FullRestartWithASlowClockDoesNotSetTheTimeBack`). A table created on one or two nodes fixes their time. TLS and S3 signatures use the local
  clock. Faults of the monotonic clock are tested only on the estimator ([cluster-time](cluster-time.md)).
- A backup now fails where it used to capture later data: after dropped pins, a lost capture list, or the loss of two captures, if rows were
  overwritten or replicas rebuilt meanwhile. That includes tables without any later write, since a copy cannot prove it. With fewer than three
  racks, one node can hold files of two captures ([backup-snapshot-time](backup-snapshot-time.md)).
- A write with a timestamp older than its table's lifetime bound may not be hidden by a newer version that has expired.
- If etcd fails between the two commits of a `TRUNCATE`, that table is unavailable until it returns.
- A node with a damaged directory waits, without an admin port, while its peers verify their files. That is not timed at real sizes, and a
  restart repeats it.
- Pointing a DNS name elsewhere counts as proof that the old process has ended.

## Transfers

- Relief and client latency miss their targets ([scale-model](scale-model.md), [separate-machines](separate-machines.md)).
- `large-tablets` has one run, without a read-back: 48% of the bytes were free at half of the time, with 15 tablets for each new node. With only 8, of 110 MB, it was 37%.
  That run filled at `ALL`. A fill at `QUORUM` left one of three nodes 375 s behind, and `wait` timed out.
- **With a stalled store, the worst second had a write p99 of 160 times the steady one,** and relief took 1.21 times the floor, in one run. An earlier commit had
  7.6 and 1.13. The worst second of `large-tablets` had 43.5 times. The causes are unknown.
- **With a backup and a slow source, relief takes 4.33 times the floor,** and the write p99 rises 62 times. The destination has another voter's files,
  so it cannot adopt the slow source's pins. Untried: making that source's capture the spare one.
- Twice, an unlimited fill of 9 nodes overshot, and a lagging node reached the write limit before it had caught up. `wait` then timed out.
- `replace` took 1.10 times its floor in its one run on an idle host, and 1.55 times on a contended one.
- One scale-out of an earlier commit had a write p99 of 1 s, for an unknown reason.
- The window's lower bound lengthens the link's queue, and was not measured without link limits ([transfer-latency](transfer-latency.md)).
- Under CPU noise a healthy source can be taken for a slow one, and a slow one can go unnoticed.
- A change of leader between an abort and its retry forgets the destination.
- The oscillation between one node's shards was fixed for its likely cause, and never reproduced.

## Data path

- **Writes are shed below the peak.** A connection whose backlog lasts a second gets `Overloaded`, however short its delay is. That failed 0.11% of the
  30-minute run at 70% of the peak ([sustained-writes](sustained-writes.md)). It also failed 2,192 writes in one of the last two runs of the check with a full replica during a scale-out,
  at a p99 of 48 ms. Untried: shedding by the time that a request has waited.
- Missed: the routed and unrouted peaks, their ratio to three nodes, and the CPU time at the reference load ([write-batching](write-batching.md)). Sends are not paced by the round trip.
- On separate machines a node of 60 reaches 25% of the peak of a node of 3, against a target of 70%. That was not profiled.
- With one degraded node no request fails, but the worst p99 is 2.3 to 4.9 times the steady one, and once 10.7. Seconds without a fault reach 5 times, for an unproven reason ([read-ranking](read-ranking.md)).
- Goodput at five times the peak is 84%. A coordinator that is short of CPU refuses only after a second of backlog. Requests above about 12 KiB are slowed, never shed.
- The outage check failed once, on a cluster that was overloaded throughout. After the fix for its likely cause it passed twice, at lower rates ([catch-up-by-files](catch-up-by-files.md)).
- A table that steadily purges recent data catches up by rows, as does a disk that is over half full for files that mix missed and present rows.
- On three nodes, a kill and a scale-out without link limits are worse than in 0.1.0 ([three-node-comparison](three-node-comparison.md)).
- One of three runs left hot tablets at 1.5 times the mean after 90 s. No deterministic test covers the rule that a slow shard gets no busy tablet.
- Drivers keep an old ring until they reconnect. A node of one shard can have only two rebuild sources.

## Space

- One of about 12,000 simulator seeds still fails: a backup ends, instead of waiting, if its file lists outgrow the leader's memory while its disk is full.
  Four others failed, from three causes that are fixed, so further causes at that rate are likely ([cluster-simulator](cluster-simulator.md)).
- The TTL steady state passes narrowly, with 3.9 and 3.6 points against 4, in one run each. A returning node is exempt for 5 s, and on a busy machine it needs longer
  to delete its expired files. A table that was still splitting had 5.3 points ([lifetime-purge](lifetime-purge.md)).
- A catch-up copies no files if the other replicas have lost their count of its missed rows, for example by restarting. Single rows then give files that mix
  time windows, which cost up to 9 points on disks of 32 MiB.
- A restore's estimate is not a bound: it can fail late if the union of the captures is much larger than each. A node that tombstones had filled past 96.25%
  may not fit on its replacement, if they hide nothing ([disk-space-allocator](disk-space-allocator.md)).
- `compact` cannot rewrite a partition whose remaining rows exceed the free space, and fails after over a minute. Deleting only a part of such a partition frees nothing.
- One write without a TTL ends a table's early removal of expired keys for good. Tables and backups of 0.1.0 lack it.
- Reclaimable bytes leave out data that tombstones or overwrites hide.

## Scale

- From 60 to 80 machines, relief takes 2.5 to 3 times the floor, the worst p99 is 6 times the steady one, and the peak is 1.35 million writes/s. At twice the
  reference load for each core, slow new nodes fall behind and requests fail ([separate-machines](separate-machines.md)).
- At that size a backup's first captures and their indexing take about 50 s, and the snapshot time is a fixed 60 s. One that overlapped the start of a scale-out
  failed; its likely cause is fixed, but that case was not repeated. The leader's work shares a shard with client requests.
- No backup of 80 nodes has been restored to the end and read back; two restores were stopped at 98% and 99.9%.
- Large reads or writes without a rate limit fill capped links, and then time out instead of being refused quickly: 17 reads and up to 22 writes in those runs.
- **The 30-minute run at 70% of the peak fails:** at 300,000 writes/s, 0.11% of the writes failed, the first with `Overloaded` ([sustained-writes](sustained-writes.md)).
- With [tablets of 4 GB](tablet-sizes.md), no split that rewrites its tablet was timed to its end; it would take about 8 minutes. The restore under load grew 15 times for ten times the data,
  and stalled a shard for up to 98 ms of CPU time. A shard with 11,000 files still stalls for 12 to 25 ms during a backup.
- One write with an old timestamp makes the next repair compare everything since then, at 2.3 µs for each row.
- After a replacement, a backup uploads some shared files twice, and its progress stays at 0 bytes for a while.
- With 90 time windows, a backup of the reference cluster has about 5.9 million files, and only 2.4 million were measured.
- A backup's leader still needs 12 bytes for each file, and more for each replica and each object that is marked as damaged. The stall of all shards when a
  restored table of 32,768 tablets arrives is not measured. `backup list` downloads every manifest, 340 MB each at that size, within its 2-minute call
  ([backup-leader-memory](backup-leader-memory.md)).
- After a power loss every shard probes every node, and keeps those connections alive for 10 minutes; the run with 1,000 nodes leaves that out. If etcd was
  also restored, they detect it, but each then lists etcd and asks all others for all records, which does not scale ([power-loss-boot](power-loss-boot.md)).
- At 1,000 nodes the first plan takes 2.0 s instead of 0.7 ([replica-groups](replica-groups.md)).

## Operations

- `backup_age_seconds` knows only this cluster's last 100 jobs. As in 0.1.0, a restore takes the newest backup also if that has one keyspace.
- A slow query appears only once it has ended.
- The copy tool writes lists whole, and is tested only against Cassandra 5.0. CI covers etcd 3.6 only with scripted replies.
- gocql clients that send without waiting can lose a request when a node stops.
- Grafana and the systemd units have never run. The package has etcd's licence, but not those of the Go modules in it.

## Code and checks

- `server/record_files.cc` stays a second two-slot log ([power-loss-boot](power-loss-boot.md#the-second-two-slot-log)). The backup module uses `cql` to parse `--partition`.
- Three tests of the transfer rate bound the median of five seeds, because 1 to 3 of 30 seeds miss their limits.
- No review has read all of `admin`, `cli`, `cql`, `storage` or `balancer`. The comparison with Cassandra is still that of 0.1.0.
- In the independent check, a last `repair` after `wait` reported up to 1,063 repaired partitions, although no replica lacked a write. That was not examined.
- There is no fixture of format version 2; add it with the next release.
- The 60-minute fault run has not passed on this code ([black-box-fault-harness](black-box-fault-harness.md)). The records of dropped tables and removed
  nodes are never deleted, so after an hour of it a node's saved records and directories take 1.1 MiB, against that run's limit of 1 MiB.
  In the last run, one backup also failed after a single disk was rolled back, which a spare capture should cover. The cause is unknown.
