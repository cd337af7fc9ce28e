# Open problems

What is known to be missing, slow or left alone. The figures are in the entries named, and the [index](README.md) lists all entries.

The figures under Transfers, Data path and Scale are from before the fair queue, the disk scheduler and block copies. [Isolation](#isolation) and [Density](#density) have what was measured since.

## Most urgent

- **At full size, clients that saturate the machines starve the scale-out,** and requests fail: at 1.3 million writes/s, but not at 900,000 ([full-size-tail](full-size-tail.md), which also has smaller finds and one violation of P6's order).
- On a node with a twelfth of its CPU time, relief takes 1.6 to 2.5 times the floor, files are freed after up to 35 s, and splits wait for it ([slow-nodes-model](slow-nodes-model.md)). Time that a hypervisor takes is not detected.
  Beside three such nodes, the worst second's p99 is 30 to 100 times the steady one. `busy` with a fault has a growing backlog, without a test ([timeouts-beside-slow-nodes](timeouts-beside-slow-nodes.md)).
- A restore's downloads are bounded, but still leave a queue of 5 to 14 ms on the link ([link-budget](link-budget.md)).
- **Priorities cost goodput:** 0.52 beside a backfill, where the ceiling is about 0.75 ([fair-admission](fair-admission.md)). No `soak` has lasted 30 minutes, and it takes its peak too early ([soak-near-the-peak](soak-near-the-peak.md)).
- The independent check on real processes is due for rollbacks of disks and of etcd, and for the disk scheduler. Nobody reviewed the column codecs.
- On one machine, relief misses 1.10 times the floor ([scale-outs-beside-releases](scale-outs-beside-releases.md)). After a slow second of a shared disk, the disk scheduler keeps its low limit for seconds. The rise of the demo's p99 was not profiled.
- An idle node uses 7 to 11% of a core in a large cluster, so 240 do not fit one machine ([limits-of-many-nodes](limits-of-many-nodes.md)).
- The `dense` variant takes 3.9 times the floor. Each file costs the new node 430 µs, which allows about 2.7 ([direct-reads-for-transfers](direct-reads-for-transfers.md)). The buffers of direct reads, up to 8 MiB for each shard, are outside its budget.
- Not built: a budget for the outbound link.
- A standby must be restored again after a gap, and does not get new roles ([replay-and-standby](replay-and-standby.md#what-remains)).
- The short fault run lacks its 40 runs under ASan. A whole run of CI took 41 minutes on 26 cores, with most objects compiled anew; the targets are 25 and 15. Its short tests and clang-tidy run last, so their failures appear late.
- The [cost of continuous backup](continuous-backup.md#measurements) at the peak was measured only on a busy machine, where it was over 10% in four of six pairs of runs.
- The cluster simulator still deletes no backup, and never runs overlapping repairs.

## Bugs since 1a7fe88

B1-B65 were found at `1a7fe88`, and O1-O97 were known then. The ids with other letters are from the [later checks](independent-checks-of-format-5.md). Each fix has an entry; search this directory for its id.

| State | Ids |
|---|---|
| Fixed | B1-B3, B6-B8, B11-B22, B24-B56, B58-B63; O1, O8, O9, O13, O14, O29, O57, O63, O67, O70 (O89), O71, O93; O7 by reading, without a test; C1-C6; H5-H9; OP1-OP7; CT1-CT4; CB1-CB5, CB7, CB8; CL1-CL3; CP1, CP2, CP4-CP7; CR1-CR5; CS2-CS5; CX1, CX3, CX4; CB9; CF1-CF4; SP1. CS1 by undoing the fix of O33 |
| Partly fixed; the entry says what remains | B4, B5 (CP3), B9, B10, B23, B57, B64, B65; O3, O4, O6, O12, O16, O25, O40, O50, O52, O62, O64, O65, O83; H1-H4; CB6 |
| Open, with an expected failure from this work | O26 (its fix breaks the released start command), O33 (its fix was undone), O34 |
| Open, and measured again | O60, O61, O66, O69 |
| Open, and not attempted | O2, O5, O10, O11, O15, O17-O24, O27, O28, O30-O32, O35-O39, O41-O49, O51, O53-O56, O58, O59, O68, O72-O82, O84-O88, O90-O92, O94-O97 |

These finds are open. Each showed on real processes, and none has a test yet.

| Id | What happens | Cause, and next step |
|---|---|---|
| CX2 | A writer whose clock is 0.2 s fast starves the conditional writes of its cell | A cost of B12's fix; the manual states it |

### Missing checks

- **Format version 5 is not frozen.** Before its release, follow the [steps](../docs/internals/formats.md) that write `version-5.txt` and its archive.
- The cluster simulator has none of the new workloads: backdated writes across purges, restores and standbys, skewed clients beside transactions, and deleted backups.
- No independent reviewer has read the rows of the fault model.
- The 40 runs of the short fault test under ASan have not run. O87 can still fail that test: a disk is emptied 3 s after all nodes have lost power, while replicas are unconfirmed.
- B13's script passes without reaching its race, because B26's fix changed the path. `PaxosRepair.*` and a mutant of the model cover it.
- B23's script still fails for `floor()`, which the manual now lists as a difference. C5 is fixed in the guide alone, without a test.
- The remainders of the partly fixed bugs, and most open bugs that were only read, have no expected failure.
- No tester has checked the fixes of B7, B8, H4, O6, CB4-CB9, CP1-CP7, CR1, CR3-CR5, CS2, CX1, CX3 and CX4.
- These tests were not seen to fail: those of B35, O9, CT1, CT2, CT4, CR1, CR3-CR5 and B49's second part, `WriteBesideTruncate.*`, `Promotion.DoesNotTakeRepairsForClients`, and the last form of two in `StalledRequests`.
- Most scripts passed once or twice after their fix, not three times; those of B42 and B63 were not run. New tests on processes for the standby ran once, not 20 times. `held_commits_fail_all_reads` failed once in three runs, on an overloaded machine.
- [The fixes up to `b12bf5ae`](cost-of-the-bug-fixes.md) cost nothing beyond a noise of 10%. One script with mixed versions applied 33 conditional writes instead of about 500, on an overloaded machine.
- Of the speed changes, only the throttle and the direct reads have three alternating runs of their own; most others have single runs, or were timed together. The tests of the direct reads were not seen to fail.
- No tester has checked the fixes of CF1-CF4 and SP1, nor the commits after `113f3b88`. Semaphores, direct reads, batched deletions and the skipping of slow replicas were only read, and exercised by other runs.
- Uncached latest-position reads reach 5,500 for each CPU-second, also at `1a7fe88`, where an older commit had 18,500 on another machine.
- The simulator's check of P6's release compares counts of pins, where their keys would be exact. `Transfer.FillsTheLinkDespiteDelayThatItDoesNotCause` once gave 1.16 against its limit of 1.15.
- `Paxos.WriteIsOrderedAfterADeletionFromTheFuture` required B12's behaviour, and was replaced. `PaxosAfterFutureWrite.*` has a timeout of 1 minute instead of 5 s, because the write now waits for a cell that is 30 s ahead.

### New leads

- Mirrors may delay the freeing of space: after a split, two nodes of a rack could mirror to each other; any adoption of pins refuses all of a node's pending releases; and "could complete none of 0 mirrors" was logged after a compaction.
- If both copies of the newest checkpoint are damaged and the primary restarts, the watermark stalls without a base backup. A write that a fence refused with `WriteTimeout` can appear after a crash, outside a new continuous backup.
- After a loss of etcd during a standby's first restore, `promote` may succeed without tables. `restore --time` at RF 2 may wait for ever after a node's removal.
- While a restore retries an object that gets 503, a backup to that location stays `transferring`; once for over 90 s.
- Once in 72 restores, just after a restart of all nodes, a batch was missing that had been acknowledged 3 ms earlier by the host's clock.
- A clean shutdown leaves no record if a node has started without etcd, and all stop just after etcd returns. `promote` is then refused.
- One read of 6,239 timed out beside a frozen disk: `wait_for_repairs` does not retry a spare replica whose pull has failed.
- `StallDetector` counts the time in the run queue, so a starved class could look like a stalled disk. A write that is evaluated again gets a second full timeout.
- The page timeouts of a transaction's round may fail a read that takes 2 to 5 s. A round holds the memory for large reads while it waits for etcd. An `INSERT JSON` that a batch replay completes may leave added columns uncleared.
- `restore --roles` on a lagging standby may lose the grants of a role that was created again. A restore into an empty keyspace grants on all of it. A lost segment near a graceful stop once failed a restore.
- A job record of 704 to 768 KiB now permits no continuous backup. A frozen source lists its aborted moves as `streaming`.
- Restored tables join the marks of nanoseconds too coarsely. Tables that were restored before version 5 can keep future marks. Marks of B9 and B10 that an earlier release has left still refuse writes.

## State of the earlier bugs

Each fix since `ad0f51c` has its own entry; search this directory for its id. `tests/known_bugs` has an expected failure for each open bug, unless its row says "no test".

| State | Ids |
|---|---|
| Fixed | N2-N6, N8-N15, N18-N23, N25-N32, N34-N36, N39, N40, N43-N46, N48-N50, N52-N55, N57, N58, N60-N64; K13, K14, K20, K22, K37, K38, K43, K44, K46, K47, K89, K100, K107, K111, K112, K132; L2-L7, L9, L11, L12, L14-L18, L20, L21; U1, U3 |
| Fixed by `ad0f51c`: its script or test passes | N1, N16, N24, N37, N41, N42, N47, N56; K1-K12, K15, K26-K29, K31-K34, K39-K42, K52, K53, K65, K66, K68-K72, K74, K79, K88, K90, K99, K106, K118; U2 |
| Fixed by `ad0f51c` according to its entries or its code, and not run again | K30, K48, K49, K64, K94, K95, K98, K102-K105, K108, K109 |
| Not reproduced | L1 (moves and rebuilds apply chunks to a memtable, so they cannot write N60's file; N61's fix covers RF 3), L8 (no `Invalid` in 32,000 requests beside three `TRUNCATE` loops) |
| Limits, not bugs | K55-K58, K86, K91 |
| Fixed by work on backups, such as [single faults](backup-single-faults.md) | N51, removed-coordinator-tears-batches, restore-misses-padded-varint, spare-wait-outage-fails-backup |
| Fixed by [full pages](full-pages.md) and [read periods](read-period.md) | node-execute-returns-partial-rows, paused-node-sends-empty-first-page, delayed-read-expires-refreshed-row |
| Fixed by [purge marks](backdated-writes.md), [voter lifetimes](voter-lifetimes.md) and other work on storage | K25, N17, K51, restart-forgets-raised-bound, new-node-permits-purge |
| Fixed by the [order of schema statements](order-of-schema-statements.md) and other work on CQL | K45, truncate-hides-table, wide-alter-refuses-other-drops, import-races-whole-lists, import-keeps-emptied-rows (by an error) |
| Fixed by [unconfirmed replicas](returning-node.md), the [metadata quorum](metadata-history.md) and the [start without etcd](start-without-etcd.md) | K18 and K21 but for the cases below, K83, K85 with `--config`, L19, rollback-damaged-parent-stuck, pause-in-comparison-skips-changes, restart-deletes-unsaved-source, unsaved-merge-loses-rows, unsaved-splits-block-backups |
| Fixed by the [backup catalog](backup-catalog.md) and [whole writes](whole-writes.md) | K16, K134, deletion-waits-for-foreign-backup, cancelled-backup-blocks-full-volume, large-static-row-blocks-repair, catch-up-splits-batch, K35 |

Later finds that are fixed: repair-skips-replica, wait-misses-backlog, truncate-during-factor-increase, write-fails-truncate, removal-during-floor-raise,
deletion-fails-backup, moved-pins-share-one-node, roles-restore-does-nothing, three of the [import of lists](import-of-lists.md), speculative-truncate-runs-late,
added-field-invalid-at-stale-node, removed-node-starts-first, batch-log-blocks-removal, repair-refuses-ready-node, copy-starts-as-original,
bumped-etcd-resumes-jobs, other-cluster-deletes-uploads, manifest-declared-size, late-statement-passes-guard, rolled-back-peer-permits-deletion, rollback-damaged-orphan-deleted,
rollback-split-orphan-deleted, wait-ignores-rollback-repair, rollback-double-merge-stuck, rebuilding-flush-counts-as-repaired, slow-selector-page-exceeds-limit, backup-hung-mount-has-no-message,
import-skips-list, gateway-503-delete-damages-backup, retried-manifest-revives-backup, unknown-admission-hangs-backup, cancelled-s3-deletion-keeps-marker, snapshot-read-mixes-states,
spark-fails-on-empty-page (Spark itself was not run), second-retransmitted-truncate-commits, stalled-truncate-commits-after-no-op, etcd-pause-truncates-twice, copy-of-shared-truncate-commits, late-drop-deletes-restored-table,
mixed-versions-freeze-metadata, moved-rollback-counts-as-intact, orphan-bad-sector-stuck, node-iterator-ends-at-empty-page, confirmed-add-reuses-column-id, moved-compaction-request-lost, rebuild-keeps-duplicate-table,
slow-etcd-link-voids-drop, static-value-splits-catch-up, replacement-skips-space-check, missing-spare-capture, spare-capture-of-other-basis, spare-capture-across-split, backup-omits-truncated-table,
truncate-in-log-read-tears-batches, new-table-tears-batches, space-wait-starves-writes, full-restore-lacks-margin, start-accepts-restore-without-records, restore-accepted-despite-diverged-peers and restore-accepted-without-comparison.

Regressions of these fixes, found by independent checks and fixed: upgrade-invalidates-prepared, concurrent-conditional-ddl-fails, list-removal-removes-other-scale,
etcd-rotates-to-dead-member, orphan-revives-deleted-rows, orphans-fill-disk, accepted-rollback-blocks-file-replacement, unreadable-object-stops-backups,
slow-select-tears-batch, speculative-drop-deletes-new-table, ddl-refused-after-pause, store-errors-fail-backup, old-rollback-marker-revives-rows,
orphan-waits-for-dead-node, stale-repair-at-even-factor, rollback-discards-intact-blocks, etcd-stays-on-slow-member, backup-outage-marks-intact-objects, backup-reads-ignore-throttle,
slice-reads-slow-beside-deletes (not measured again), status-json-invalid-utf8, retransmitted-truncate-runs-late, import-doubles-inserted-list (by a revert),
null-value-needs-etcd, null-value-keeps-expired-rows, new-table-unwritable-without-etcd, splits-fail-large-read, backup-delete-hangs-on-full-volume, one-faulty-link-marks-intact-object, import-rerun-doubles-list,
old-restore-freezes-later-start, damaged-parent-drops-intact-rows (by a revert), import-stalls-on-replaced-lists, import-undoes-list-replacement, import-never-ends-after-rollout (by an error that names the row and the remedy),
stale-connections-refuse-backup, verify-waits-for-third-node, unsaved-destination-fails-reads, pause-in-restore-check-skips-changes, restore-accepted-despite-newer-peers, spare-wait-collects-batches,
spare-wait-truncate-fails-backup, earlier-truncate-fails-backup, batch-backup-cannot-be-restored, fallback-manifest-tears-batches, fallback-manifest-lacks-column and fallback-manifest-lacks-grants.

Reviewers read the purge marks, the full pages and the order of schema statements, and their finds are fixed or listed below. A tester checked 147,247 operations on real processes without a violation,
but on a build that had earlier versions of the [four designs](unmerged-designs.md) and lacked the reviewers' fixes.

Every round of independent checks has found new bugs, the last one too. The check of `3e00b19` probably never reached its changed branch, and `12c0c1d` was only read.

### Open losses and wrong answers

[remaining-losses](remaining-losses.md) says why each row of the README stays.

| Id | What remains | Next step |
|---|---|---|
| N59, speculative-truncate-runs-twice | A challenge that overtakes an acknowledgement beside a second writer; copies of two clients with a short delay; a repeated timestamp is refused. Two abandoned copies without timestamps have no fix | [order-of-schema-statements](order-of-schema-statements.md) |
| K18, the rest | A VM that is reverted with its memory runs no check. A start without etcd finds a missed repair only if the peer whose tablets it reads knows of that repair. No test | [returning-node](returning-node.md) has the cases of the [fault model](../docs/reference/fault-model.md#rolled-back-disks) |
| N7, running-removed-node-misses-restore | etcd is restored from an image of its directory, or while the removed node runs; or a majority missed the removal (no test) | A check after each outage of etcd [was tried and failed](snapshot-restore-detection.md); see also [recovery-without-any-witness](recovery-without-any-witness.md) |
| Restore of etcd without an outage | With a higher revision, it is unnoticed for up to 2 s for each node. Changes of the schema and the nodes now need a quorum, but those of tablets do not. No test | [metadata-history](metadata-history.md) |
| Gaps of the metadata quorum | A move's source crashes just after its commit, and etcd is restored while the destination and another replica run without it. A node without space for the records counts in a quorum. Four further gaps. None was reproduced | [metadata-history](metadata-history.md#known-gaps) |
| K21, the rest | After a restore of etcd, a step that needs no quorum, such as lowering the consistency floor, can contradict a change that only absent nodes know. No test: two batch logs are not merged | Merge the batch logs |
| K19 | etcd and all disks are rolled back together | Needs an outside witness |
| K36, K67 | Nothing was built | [repeated-append](repeated-append.md) and [open-request-bugs](open-request-bugs.md) have the arguments |
| K25, the rest | The lifetime bound also purges tombstones whose timestamps are version numbers, so it can refuse a write of an unrelated key. No test | [backdated-writes](backdated-writes.md) |
| Timed-out long TTL | After a restore of etcd, a node that returns keeps an unacknowledged value whose overwrite was purged. No test | [voter-lifetimes](voter-lifetimes.md) |
| K23 | Shards under 4 GiB. A destroyed header, when a segment is reused, counts as damage although nothing is lost | [log-write-shares-sector](log-write-shares-sector.md) |
| K24 | Files of format 1 have a fix only for a damaged index, which was not built | [accepted-loss-discards-intact-blocks](accepted-loss-discards-intact-blocks.md) |
| K17 | A reader that may not write to the catalog | [backup-leases](backup-leases.md) has the argument |

### Open outages

| Id | What remains |
|---|---|
| K54 | A node that reaches neither etcd nor an informed peer honours the old right; the revocation fails and names it |
| N33, N38 | The work limit omits literals (no test); statements that use a huge column, and all scans past a huge set |
| K84, K85, K101 | K84 holds only the moving replica, and K85 needs a node that is started with flags alone. [K101](open-backup-bugs.md) was not tried |
| Costs of [unconfirmed replicas](returning-node.md#how-much-of-the-lost-availability-is-forced) | Reads wait for a node that failed while another was without power, also in four cases in which that is not forced. One backdated write in a peer's memtable widens a confirmation to all unrepaired data, which is scanned if the digests differ |
| Cost of the [metadata quorum](metadata-history.md) | Schema and role statements fail, and new nodes wait, while half of the nodes or more are down |
| Cost of [whole writes](whole-writes.md) | With one replica down, a read times out if another lacks over 4 MiB of the partition while it is damaged or in the last round of a move |
| ttl-table-write-needs-etcd, paused-survivor-loses-cluster-time, alter-type-add-breaks-prepared | Costs of fixes for losses and wrong values. The last now needs a restart too |
| K75, K76, K96 | Reproduced; no fix was built |
| K131's first write | Its test passes since the restart checks and the metadata quorum were merged. Nothing was built for it and the reason was not examined, so the known issue stays |
| U5, U7, K87 | Partly fixed. Writes [still failed](#isolation) in one run at 80% of the peak; each truncation leaves about 100 bytes; TLS buffers are smaller, but not counted |
| Damage while RF 2 is being lowered | The file is not replaced. No test |
| unsaved-merge-blocks-move, cut-link-fails-backup, full-disk-keeps-expired-files | Reproduced; no fix was tried |
| unsaved-merge-keeps-expired-files, unsaved-merge-blocks-backup | Regressions on a single node without a free block, kept because the old bugs lost rows |
| refused-backup-stays-incomplete, verify-stalls-on-silent-link | The first now needs a restart or an outage of the store too. In the second, a node without a response from the store makes a verification wait over 300 s for an unreadable object. No test |
| space-wait-starves-writes, the rest | On a node that is very short of CPU, a write can still wait for space until its timeout. No test |
| kept-source-doubles-live-bytes | `space` counts the kept source of an unsaved move twice. No test |
| stalled-disk-collects-batches | The leader holds [all batches of the first captures](batch-backup-cannot-be-restored.md) in memory. No test |
| node-long-pages-fail-reads, and other costs of [full pages](full-pages.md) | A graceful stop fails a page that takes over 1 s, and limit-one-scan-times-out now holds for every page. A read times out if its data expires in every round, or if its repair needs files at the source of a move. No test |
| old-full-location-refuses-deletion, limit-one-scan-times-out, new-table-fails-backup, new-table-discards-spares, rack-stop-fails-idempotent-node-requests, slow-client-refused-repeatedly (only Java and Go) | Refusals or waits that fixes have caused. They are kept because the old bugs were worse. A fix of the first [was undone](old-full-location-refuses-deletion.md) |
| overload-memory-still-exceeds | [Four causes are fixed](overload-memory-margin.md), but the shares are no hard limit. With a reserve of 64 MiB, five runs peaked at 425 to 455 of 512 MiB |
| restart-fails-node-requests | A Node.js client that sends without waiting can still lose a request (no test) |
| restart-aborts-spark-sql | No test: it needs Spark for a minute or more |
| K73, K77, K78, K92, K97 | Partly fixed by `ad0f51c`, or not reproduced. No test. In K92, up to three uploads that were already sent can end first; K97 only warns |
| U4, U6, U8, K50, K59-K63, K80-K82, K93, K110, L10, L13 | Not examined again, and no test. Most need load on idle cores. The sections below have their last state |
| K113-K117, K119-K131, K133, K135 | Loosened or missing checks. [loosened-tests](loosened-tests.md) lists those that have a strict companion; K127 was not examined. `tools.faults.changes` covers part of K121. The run under ThreadSanitizer is still due |
| Single faults during a backup, the rest | [Four rare ways](backup-single-faults.md#what-remains) to fail a backup. No test |

### Leads

None of these was run, or it was seen only once or twice.

- A suspension that stops the monotonic clock may give stale timestamps, and hide a restore of etcd.
- Without etcd, writes that raise the lifetime bound may starve others.
- K20, K21, K22, N9 and N62 have only simulated tests.
- Scans that a Java client has abandoned may pile up. `ALTER TYPE RENAME` once broke former prepared ids.
- Under ASan on overloaded cores, the unthrottled fills of two tests timed out while they waited for flushes; see K125.
- The joined deletions of a catch-up lose their space priority. A move during `require_full_repairs` may leave the rollback marker behind.
- The check of a higher factor skips racks while the factor is below the rack count.
- A count of a 3.2 MB partition once returned 3 of 100 rows during replacing batches and alterations, before the fix of catch-up-splits-batch.
- A full node of 16 MiB with one peer down had not stopped 30 s after SIGTERM; see K81. `tablet split` once failed with a concurrent change on overloaded cores.
- `lower_future_horizons`, or a merge at an even factor, may erase a rollback marker. With `--accept-rollback` during a freeze, a node may serve before the rollback is recorded.
- A restored table of 0.1.0 may bring K38 back for a column that is added again. Concurrent equal GRANTs once got `Unavailable`.
- Each change of leader restarts a backup's verification.
- While a view has a drop without its successor, `ALTER TYPE` and `repair` may skip that table.
- A table that is dropped in the milliseconds after a backup's last capture may lack its grants, or a column that batches have just written.
- `system.peers` lists a joining node before it listens. On shared cores, gocql once logged a refused connection, which fails `test_fleet_application`; no request failed.
- The smallest accepted replacement once ended 96.7% full. A replica that cannot save the commit of its move also refuses deletions.
- In two recorded runs with random changes of the replication factor, 87 requests failed at healthy nodes. They were not traced.
- `tablet merge` may report success for a merge that is then withdrawn. An empty new node counts towards the majority that accepts a restore of etcd.
- With the disk saturated by other tests and almost half of the CPU time stolen, writes timed out in `test_package_scales_out_a_full_cluster` and `test_a_full_cluster_accepts_deletions_and_then_writes`.
- Overwrites by logged batches filled disks of 98 MiB from 49% to 97%.
- `metadata rebuild` once succeeded without a node that no peer had saved, and the metadata froze again.
- gocql got one `EOF` in a decommission and one in a graceful restart. After a restart of all nodes it used only some of them for at least 17 s, as did scylla-driver and Rust after an address was reused.
- A backup may hold a part of a batch that only a minority of the log's replicas had, or a later overwrite if RF is lowered to 1 before a second capture.
- `repair` of all tables failed with "has no tablet" during schema changes. `restore --partition` refuses the JSON form of NaN, infinity and very late timestamps.
- Node records have no history, so a check of a restored etcd may miss two changes with one version. After `--skip-unreachable`, a node that never read the freeze marker may freeze once more.
- Importing rows without values raises the lifetime bound to 57 years. `sstable_fuzzer` no longer covers the checksums of format 1.

## Safety

- Cluster time is not stored, so a restart of all nodes adopts the majority's clocks. With a node absent, one slow clock can then put it up to
  0.9 s behind the true time, but never behind its own earlier value, because the nodes first wait out that difference
  (`FullRestartWithASlowClockDoesNotSetTheTimeBack`). A table created on one or two nodes fixes their time. TLS and S3 signatures use the local
  clock. Faults of the monotonic clock are tested only on the estimator ([cluster-time](cluster-time.md)).
- A backup now fails where it used to capture later data: after dropped pins, a lost capture list, or the loss of two captures, if rows were
  overwritten or replicas rebuilt meanwhile. That includes tables without any later write, since a copy cannot prove it. See
  [backup-snapshot-time](backup-snapshot-time.md).
- If etcd fails between the two commits of a `TRUNCATE`, that table is unavailable until it returns.
- A node with a damaged directory waits, without an admin port, while its peers verify their files. That is not timed at real sizes, and a
  restart repeats it.
- Pointing a DNS name elsewhere counts as proof that the old process has ended.

## Upgrades

See [rolling-upgrades](rolling-upgrades.md).

- The frozen description of a version does not cover a changed meaning, a new etcd key of an existing type, the framing of `records-N` and `positions`, or SSTable columns that Zstandard compresses.
- `identity`, `positions`, the backup catalog, SSTables and the log have no check at run time against writing data of too new a version.
- A node does not refuse a cluster whose version is too old for it. The first release that drops version 3 must add that check.
- The archive of version 4 has no unfinished Paxos round, no standby, and no continuous backup that is still enabled. The segments of a continuous backup have no sample in `version-4.txt`.

## Isolation

The figures of [fair admission](fair-admission.md) are from three runs on three idle nodes. Those of the [disk scheduler](disk-scheduler.md) are from single runs on a busy machine, which read no rows back.

- **Missed: the latency beside another client.** The p99 rises 3 times beside a backfill or scans, and up to 47 times in the worst second.
- **Missed: the goodput beside a backfill** is 0.41 to 0.48, and 0.66 to 0.69 beside scans. It trades against the other client's latency.
- **Missed: the CPU time and the peak of writes** ([write-batching](write-batching.md)). A driver that finds the node but not the shard spreads its writes over all peers of the node; passing them to the owning shard was not built.
- **Not shown: no failure at 80% of the peak.** The failed runs offered more than the sustained peak, and short backlogs were shed. Both are corrected, but `soak` has not run since.
- An overloading client with under 100,000 requests in flight is slowed, and not refused; the load generator's p99 is then 5.6 s.
- A shard does not see saturated replicas on other nodes. In simulation, a backfill that overloads the core made requests fail; the cause was not found.
- **Missed: 1.5 times the steady p99 during a scale-out.** Uploads and a source's pulls have no common budget, and the rows of a repair are outside the inbound one ([link-budget](link-budget.md)).
- With clients, a saturated disk gives up 4 to 7% of its bandwidth. Client reads and deletions are not charged.
- A node learns its disk's limits anew after each start, and none for a device that saturates with irregular pauses. The built-in dashboard does not show them. `SnapshotServer::disk_read_bytes_` remains beside the scheduler.
- Not measured: the disk scheduler with NVMe or shared disks, from 18 to 24 nodes, at the peak write rate and in the demo; the time of a confirmation and its cost on the data path; the metadata quorum during a scale-out.

## Density

The [small rows](model-small-rows.md) and [private disks](model-disk-limiter.md) of the scale model have only single runs.

- **Missed: the speed of `avg`,** at 39 million rows/s for each core, and 1.0 million on the untuned schema ([scans-on-replicas](scans-on-replicas.md)). Four times the cores gave 1.5 times the speed on a statement of 0.3 s, for a cause that was not profiled. The latency beside it was not measured.
- **Missed: relief on small rows.** From 3 to 4 nodes, `small-rows` takes 1.13 times the floor and `dense` 5.6. A core cannot receive 3.1 Gbit/s beside its clients; the page cache is half of that cost ([many-files](many-files.md)).
- **Missed: the speed of splits and major compactions** (101 and 61 MB/s for each core, against 400 and 100; [block-copies](block-copies.md)). The untuned schema has a write amplification of 5.5 at 95.6%, and far more at the write limit ([rewrites-on-full-disks](rewrites-on-full-disks.md)).
- A node with 675,000 files stalls for up to 4 ms under load, and 33 ms during a restore or a backup. Its backup did not end within the 80 s that its last measurement left. Its start was timed only on tmpfs.
- There is no full-size baseline with cloud disks. The fill of 1.3 billion rows was generated, but never restored or checked. Disks of 200 MiB refuse the restore as too large.
- `small-rows` failed its restore on `f53864a`, by the code because that refuses the newer manifest. So that release has no figure.
- Never run: 4 and 8 shards, and the 30-minute `soak`.
- `repair-difference` includes a boot and a catch-up, and `amplification-96` peaks at 95.1 to 95.7%. At full size the model's disks take 2 of the 8 client CPUs.

## Transfers

- **The background throttle slowed the demo:** its new nodes filled in 3.07 s instead of 2.46 s ([background-backoff](background-backoff.md)).
- Relief and client latency miss their targets ([scale-model](scale-model.md), [separate-machines](separate-machines.md)).
- `large-tablets` has one run, without a read-back: 48% of the bytes were free at half of the time, with 15 tablets for each new node. With only 8, of 110 MB, it was 37%.
  That run filled at `ALL`. A fill at `QUORUM` left one of three nodes 375 s behind, and `wait` timed out.
- **With a stalled store, the worst second had a write p99 of 160 times the steady one,** and relief took 1.21 times the floor, in one run. An earlier commit had
  7.6 and 1.13. The worst second of `large-tablets` had 43.5 times. The causes are unknown.
- **With a backup and a slow source, relief takes 4.33 times the floor,** and the write p99 rises 62 times. The destination has another voter's files,
  so it cannot adopt the slow source's pins. It now [mirrors the other captures](backup-takeover.md), which was not measured at that size.
- Twice, an unlimited fill of 9 nodes overshot, and a lagging node reached the write limit before it had caught up. `wait` then timed out.
- `replace` took 1.10 times its floor in its one run on an idle host, and 1.55 times on a contended one.
- One scale-out of an earlier commit had a write p99 of 1 s, for an unknown reason.
- The window's lower bound lengthens the link's queue, and was not measured without link limits ([transfer-latency](transfer-latency.md)).
- Under CPU noise a healthy source can be taken for a slow one, and a slow one can go unnoticed.
- A change of leader between an abort and its retry forgets the destination.
- The oscillation between one node's shards was fixed for its likely cause, and never reproduced.

## Data path

- Missed: the routed and unrouted peaks, their ratio to three nodes, and the CPU time at the reference load ([write-batching](write-batching.md)). Sends are not paced by the round trip.
- On separate machines a node of 60 reaches 25% of the peak of a node of 3, against a target of 70%. That was not profiled.
- With one degraded node no request fails, but the worst p99 is 2.3 to 4.9 times the steady one, and once 10.7. Seconds without a fault reach 5 times, for an unproven reason ([read-ranking](read-ranking.md)).
- Goodput at five times the peak was 84%, and was not measured with the fair queue.
- The outage check failed once, on a cluster that was overloaded throughout. After the fix for its likely cause it passed twice, at lower rates ([catch-up-by-files](catch-up-by-files.md)).
- A table that steadily purges recent data catches up by rows, as does a disk that is over half full for files that mix missed and present rows.
- On three nodes, a kill and a scale-out without link limits are worse than in 0.1.0 ([three-node-comparison](three-node-comparison.md)).
- One of three runs left hot tablets at 1.5 times the mean after 90 s. No deterministic test covers the rule that a slow shard gets no busy tablet.
- Drivers keep an old ring until they reconnect. A node of one shard can have only two rebuild sources.

## Space

- Five of about 12,000 simulator seeds failed across builds. Their four causes are fixed, but further ones at that rate are likely ([cluster-simulator](cluster-simulator.md)).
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

- From 60 to 80 machines, the targets for relief, P4, P5 and P6 are missed, and a node of 60 reaches 27% of the peak of a node of 3 ([proof-on-positions](proof-on-positions.md)).
- At that size a backup is `preparing` for about 30 s. One that overlapped the start of a scale-out failed; its likely cause is fixed, but that case was not repeated. A backup's leader [still shares a shard](control-thread.md) with client requests.
- A restore onto 20 nodes took 2.4 times its floor before downloads were bounded. It was not repeated with capped links.
- Large reads or writes without a rate limit fill capped links, and then time out instead of being refused quickly: 17 reads and up to 22 writes in those runs.
- **The 30-minute run at 70% of the peak failed,** and was not repeated with the fair queue: at 300,000 writes/s, 0.11% of the writes failed, the first with `Overloaded` ([sustained-writes](sustained-writes.md)).
- With [tablets of 4 GB](tablet-sizes.md), no split that rewrites its tablet was timed to its end; it would take about 8 minutes. The restore under load grew 15 times for ten times the data,
  and stalled a shard for up to 98 ms of CPU time.
- After a replacement, a backup uploads some shared files twice, and its progress stays at 0 bytes for a while.
- With 90 time windows, a backup of the reference cluster has about 5.9 million files, and only 2.4 million were measured.
- A backup's leader still needs 16 bytes for each file in each of up to four indexes, and more for each replica and each object that is marked as damaged. The stall of all shards when a
  restored table of 32,768 tablets arrives is not measured. See
  [backup-leader-memory](backup-leader-memory.md).
- After a power loss every shard probes every node, and keeps those connections alive for 10 minutes; the run with 1,000 nodes leaves that out. If etcd was
  also restored, they detect it, but each then lists etcd and asks all others for all records, which does not scale ([power-loss-boot](power-loss-boot.md)).
- The first plan at 1,000 nodes is 2.5 to 2.9 times as fast as when it took 2.0 s, but its target of 1 s was not checked on an idle machine ([control-thread](control-thread.md)).
- In one run of the model's variant `80-nodes`, the last link was full after 4.8 s (median 1.9 s), against a target of 2 s; the cause is unknown. `240-nodes` has never run to its end ([control-thread](control-thread.md)). On 4 cores, 54 nodes starved etcd and missed it by far; the variants now reserve CPUs for etcd.

## Operations

- `backup_age_seconds` knows only this cluster's last 100 jobs.
- A node that is killed and never starts again leaves one file of 4 KiB in `/dev/shm`.
- A slow query appears only once it has ended.
- The copy tool is tested only against Cassandra 5.0. CI covers etcd 3.6 only with scripted replies.
- gocql and Node.js clients that send without waiting can lose a request when a node stops ([client-drain](client-drain.md#clients-that-send-without-waiting)).
- Grafana and the systemd units have never run. The package has etcd's licence, but not those of the Go modules in it.

## Code and checks

- The short fault run has not had its 40 consecutive runs under ASan. CI misses its targets of 25 and 15 minutes, or was not measured against them ([ci-scheduling](ci-scheduling.md)).
- `test_write_overload.py` had a thin margin, with peaks of 462 to 534 of 512 MiB ([whole-writes](whole-writes.md)). With the fair queue it peaked at 389, in one run. No single budget bounds all memory.
- The simulator backdates writes by at most 1 s, so it barely exercises purge marks, and `lifetime_purge.pml` does not model them.
- [Digests](repair-digests.md#what-stands-in-the-way) spare no scan under overwrites, nor in a dense catch-up with many backdated rows.
- A file that mixes kept and purgeable tombstones can be rewritten up to 16 times after each repair. Read, not run.
- `server/record_files.cc` stays a second two-slot log ([power-loss-boot](power-loss-boot.md#the-second-two-slot-log)). It sizes and charges its own files, and three frame formats remain, because merging them changes stored bytes ([storage-layers](storage-layers.md)).
- `Node` still decides whether to trust its disk. The error code `closed` means both "closing" and "outdated record". `is_permanent_error`, `is_transient_transfer_error`, assignments that change
  an error's code, and several loops with a fixed delay remain ([error-outcomes](error-outcomes.md)). The cost of both restructurings on the data path was not measured.
- `AnEntryThatOnlyAMinorityHadIsNotReplayedAfterASeal` never writes its entry, so it misses its scenario.
- The cluster simulator deletes no backup, so only `backup_test` covers generations above 0.
- The tests of the fair queue were not run on the old code, and its metrics were never seen above zero over RPC. `LimitedDisk.ScaleOutYieldsToWrites` failed its first limit of 40 ms, and has 80; it measures 57 with the scheduler and 105 without.
- The scale model's `replace`, `degraded`, `overload`, `hot-tablets` and `java-driver` have not run since it got private disks.
- Three tests of the transfer rate bound the median of five seeds, because 1 to 3 of 30 seeds miss their limits.
- No review has read all of `admin`, `cli`, `cql`, `storage` or `balancer`. The comparison with Cassandra is still that of 0.1.0.
- In the independent check, a last `repair` after `wait` reported up to 1,063 repaired partitions, although no replica lacked a write. That was not examined.
- The 60-minute fault run passed on `f53864a` ([black-box-fault-harness](black-box-fault-harness.md)). The records of dropped tables and removed nodes are never deleted.
  In an earlier run, one backup failed after a single disk was rolled back, which a spare capture should cover. The cause is unknown.
