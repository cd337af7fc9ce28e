# The journal

Each entry records a problem, the options that were tried, and the reason for the choice. An entry describes the code of its time; the [manual](../README.md#documentation) describes today's.
A mark beside an entry names the later one that replaces its design or its fix.

Start with the [design decisions](#design-decisions). The [measurements and checks](#measurements-and-checks) have the runs behind the manual's figures, and
the [bugs](#bugs) have one entry for each bug. Ids such as K16 or N59 are those of the [open problems](open-problems.md#state-of-the-earlier-bugs), which also say whether a bug is fixed.
Add each new entry to this page; `tests/integration/test_manual.py` fails otherwise.

## Overviews

- [Open problems](open-problems.md)
- [Four designs that were held back, and are now merged](unmerged-designs.md)
- [Backup bugs that stay open](open-backup-bugs.md)
- [Open bugs of requests: K35, K36, K67](open-request-bugs.md)
- [Open bugs of starts and of space checks](open-start-and-space-bugs.md)
- [Tests that were loosened after a failure](loosened-tests.md)
- [What is known about each gain](gains.md)

## Design decisions

### Structure and runtime

- [Interfaces first, and where they differ from the starting design](module-interfaces.md)
- [Our own Task and io_uring loop in place of Asio](event-loop-and-tasks.md)
- [An error has an outcome, apart from its code](error-outcomes.md)
- [The layers of storage](storage-layers.md)
- [RPC connections and failure detection](rpc-connections.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Cluster time](cluster-time.md)

### Storage and disk space

- [Commit log, manifest and flushes](commit-log-and-flushes.md)
- [Memtable: encoded rows in an arena, under two-level sorted arrays](memtable-layout.md)
- [SSTable blocks: columns without a schema](sstable-block-encoding.md)
- [Compaction](compaction.md)
- [Splits and compactions by the block and the column](block-copies.md)
- [Rewrites on a nearly full disk](rewrites-on-full-disks.md)
- [A node with 675,000 files](many-files.md)
- [Merging two replicas on a shard](replica-merge.md)
- [Levels of the disk budget](disk-budget-levels.md) — *replaced by [disk-space-allocator](disk-space-allocator.md)*
- [One allocator for disk space](disk-space-allocator.md)
- [Reclaiming space and slowing writers](reclaim-and-backpressure.md) — *partly replaced by [disk-space-allocator](disk-space-allocator.md)*
- [Blocks that the disk budget did not count](file-system-overhead.md)
- [Damaged files and full file systems](damaged-files-and-full-file-systems.md)

### Deletions and expiry

- [When a tombstone may be purged](purge-horizon.md)
- [An expired cell keeps its rank and loses its value](expired-cells.md)
- [Purging expired data without a repair](lifetime-purge.md)
- [A purge must not rest on etcd's lifetime bound alone](voter-lifetimes.md)
- [A write older than a purged tombstone (K25)](backdated-writes.md)
- [A read decides expiry for the whole period of its round](read-period.md)
- [One bound on what may have been purged](purge-bound.md)

### Replication and repair

- [A quorum does not wait for its slowest member](write-flow-control.md)
- [Packets, wake-ups and syncs of a write](write-batching.md)
- [The CPU cost of a replicated write](write-path-speed.md)
- [The CPU cost of a read](read-path-speed.md)
- [Reads and a slow replica](read-ranking.md)
- [A request that read over 1 MiB of a partition saw half of a batch (N18, N19)](read-snapshots.md)
- [Reads on full disks](reads-on-full-disks.md)
- [A replica holds each write whole or not at all](whole-writes.md)
- [Catch-up and incremental repair](catch-up-and-incremental-repair.md)
- [Repair by digests](repair-digests.md)
- [A scrub of local files](file-scrub.md)
- [Catch-up by files](catch-up-by-files.md)
- [The batch log](batch-log.md)
- [Conditional writes and counters](conditional-writes.md)

### Moves, rebuilds and placement

- [How a move is driven, and how a shard follows the records](source-driven-moves.md)
- [Transfers that the receiver schedules](receiver-scheduled-transfers.md)
- [Pacing streams by latency](stream-pacing.md) — *replaced by [receiver-scheduled-transfers](receiver-scheduled-transfers.md)*
- [Ranges and incarnations recur once tablets merge](recurring-ranges.md)
- [A rebuild attempt is all or nothing](rebuild-attempts.md)
- [No work waits for space that the cluster has](rebuild-space.md)
- [A corrupt replica keeps its data](partial-rebuild.md)
- [The planner works towards a target for each node](balancer-targets.md)
- [Replica groups, and a schedule for the planner](replica-groups.md)
- [The control thread, and the first plan at 1,000 nodes](control-thread.md)
- [Planning rebuilds, merges and rack repairs](planning-rebuilds-and-merges.md)
- [The CPU time of moving small files](direct-reads-for-transfers.md)

### Metadata and recovery

- [The tablet map is a persistent trie of versioned records](tablet-map.md)
- [etcd through its JSON gateway](etcd-gateway.md)
- [Catalog changes are optimistic transactions with receipts](catalog-transactions.md)
- [One history of the metadata](metadata-history.md)
- [Recognizing a rolled-back disk and a restored etcd](disk-and-etcd-recovery.md)
- [Damage that looked like absence, and copies that looked like rollbacks](damage-and-clones.md)
- [One rule for a returning node (K18)](returning-node.md)
- [A rollback during a repair or a rebuild (K18)](rollback-during-comparison.md)
- [Why the remaining losses and wrong answers are still listed](remaining-losses.md)
- [A node starts while etcd is down or full (K83, L19)](start-without-etcd.md)
- [An empty node founded a second cluster in a wiped etcd (K85)](explicit-cluster-creation.md)
- [Starting 1,000 nodes at once](power-loss-boot.md)

### Overload and isolation

- [Fair admission](fair-admission.md)
- [One scheduler for the disk](disk-scheduler.md)
- [Stalls that were taken for a saturated disk](false-disk-saturation.md)
- [Background work backs off when requests are late](background-backoff.md)
- [Making `--shard-memory` a bound](shard-memory.md)
- [The memory of SELECT](select-memory-budget.md)

### CQL and drivers

- [CQL: one term tree, analyzed once](cql-analysis-and-execution.md)
- [Collection cells and expressions](collection-cells-and-expressions.md)
- [Paging with groups and limits on a partition](select-paging-and-groups.md)
- [Every page but the last is full](full-pages.md)
- [Aggregates and filters run on the replicas](scans-on-replicas.md)
- [CQL: schema agreement without gossip](cql-schema-agreement.md) — *partly replaced by [atomic-schema-changes](atomic-schema-changes.md)*
- [Schema changes that take effect at one point](atomic-schema-changes.md)
- [Changing columns and user-defined types](column-and-type-changes.md)
- [Ordering schema statements by causality](order-of-schema-statements.md)
- [Routing connections and requests to shards](driver-routing.md)
- [Closing client connections](client-drain.md)

### Backup and restore

- [Continuous backup: who copies a write, and when the copies are complete](continuous-backup.md)
- [Restore to a time, and the standby: one replay for both](replay-and-standby.md)
- [Backup: captures and completion](backup-captures-and-completion.md)
- [Backup: what a second capture may contain](backup-snapshot-time.md)
- [Backup: captures from before and after a purge](backup-purge-horizon.md)
- [Backup: upload order and dropped pins](backup-upload-order.md)
- [Backup: pins that travel, and smooth uploads](backup-pin-handover.md)
- [The leader's memory in a backup of millions of files](backup-leader-memory.md)
- [Backup: deleting shared files](backup-deletion.md) — *replaced by [backup-catalog](backup-catalog.md)*
- [K16: one catalog orders the backups and deletions of a location](backup-catalog.md)
- [S3: where a failed request is repeated](s3-retries.md)
- [Backup: a slow node and a slow etcd](backup-slow-node.md)
- [Backup: reuse without a download](backup-reuse-by-checksum.md)
- [Backup: the store checks what is reused](backup-store-check.md)
- [Backup: lost, full and slow nodes during a scale-out](backup-takeover.md)
- [Restore by adopting files](restore-by-adoption.md)
- [Restore: space and selection](backup-selective-restore.md)
- [Restore: progress without a progress record](restore-progress.md)
- [Backup: mirrors that fetch almost nothing](backup-mirrors.md)
- [The old primary took writes after a switchover (O4, CB9)](fence-of-the-old-primary.md)

### Operations

- [The dry run, the ETA and the package](operator-commands.md)
- [Monitoring](monitoring.md)
- [Finding the cause of slowness](finding-slowness.md)
- [TLS, secrets and roles](tls-and-roles.md)
- [What a Cassandra operator expects](adoption.md)
- [Importing lists with idempotent writes](idempotent-list-import.md)

### Test and benchmark tools

- [What the simulator models](simulator-model.md)
- [Races that random rounds do not reach](staged-races.md)
- [One scheduler for all of CI](ci-scheduling.md)
- [Making the demo's overlaps reliable](demo-scenario.md)
- [How the load generator checks every answer](load-generator-checks.md)
- [A disk for each node of the scale model](model-disk-limiter.md)
- [Small rows in the scale model](model-small-rows.md)

## Measurements and checks

### Measurements

- [The baseline](baseline.md)
- [The benchmark suite, and its first figures](benchmarks.md)
- [Further figures of release 0.1.0](three-node-figures.md)
- [Three nodes against release 0.1.0](three-node-comparison.md)
- [Four gaps of the data path](data-path-gaps.md)
- [Sustained writes](sustained-writes.md)
- [Latency while a node is killed or paused](latency-under-faults.md)
- [The speed of a rebuild](rebuild-speed.md)
- [The speed of a scale-out](scale-out-speed.md)
- [Why relief was far from its floor](time-to-relief.md)
- [What clients feel of a scale-out, and what each mechanism gives](transfer-latency.md)
- [Runs of the scale model](scale-model.md)
- [Private disks: `f406c797` against `f53864a`](private-disk-comparison.md)
- [Where the time of a scale-out goes](relief-timeline.md)
- [A small, busy table that moved almost whole](small-table-as-filler.md)
- [Pacing transfers below the link's rate](link-pacing.md)
- [Downloads within the budget of the inbound link](link-budget.md)
- [A move waited for a cancelled compaction](compaction-wait-of-moves.md)
- [Scale-outs on separate machines](separate-machines.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [The reference scale-out on `positions` rows](proof-on-positions.md)
- [Tablets of their real size](tablet-sizes.md)
- [What broke between 8 and 1,000 nodes](large-clusters.md)
- [The cost of the bug fixes after release 1a7fe88](cost-of-the-bug-fixes.md)
- [Performance figures of earlier commits](earlier-performance-figures.md)
- [The tail of the full-size scale-out](full-size-tail.md)
- [80 to 240 nodes on one machine](limits-of-many-nodes.md)
- [The scale-outs after the work on the tail, beside the releases](scale-outs-beside-releases.md)
- [The long tail of a scale-out, on one machine](slow-nodes-model.md)
- [A short slowdown of the disk delays relief for longer](slowdowns-of-a-shared-disk.md)
- [Thirty minutes at 80% of the peak (O69)](soak-near-the-peak.md)
- [The least packets that a write needs](write-packets.md)

### Checks

- [The whole-cluster simulator](cluster-simulator.md)
- [What the Spin models showed](spin-models.md)
- [The black-box fault harness](black-box-fault-harness.md)
- [The differential test against Cassandra](differential-test.md)
- [Fuzz targets](fuzz-targets.md)
- [An independent check](independent-check.md)
- [An independent check of digests, scans, restores and transactions](independent-check-digests-scans-restores.md)
- [An independent check of continuous backup, restores to a time and the standby](independent-check-continuous-backup.md)
- [Independent checks of the fixes for format version 5](independent-checks-of-format-5.md)
- [What the code assumes of Linux, S3 and the CQL protocol](outside-assumptions.md)

## Bugs

### Reads, writes and repair

- [`wait` missed rows that only a restarted replica had (wait-misses-backlog)](backlog-lost-at-floor-one.md)
- [N21: one entry of the batch log blocked every replay](batch-entry-blocked-replays.md)
- [A briefly silent node was taken for a dead one (N53, U1)](briefly-silent-node.md)
- [A catch-up or repair copied half of a batch (catch-up-splits-batch)](catch-up-splits-batch.md) — *replaced by [whole-writes](whole-writes.md)*
- [K25: a late write revived a deleted row after 3 hours](default-gc-grace.md)
- [A delayed read missed a row that never expired](delayed-read-expires-refreshed-row.md) — *replaced by [read-period](read-period.md)*
- [Reads of a large deleted partition timed out (N39)](deleted-partition-read-timeout.md)
- [A deleted cell returned within its grace period (K25)](expiry-drops-deletion.md)
- [Static cells above the largest write block catch-up and repair (large-static-row-blocks-repair)](large-static-row-blocks-repair.md) — *replaced by [whole-writes](whole-writes.md)*
- [`LIMIT 1` found a partition empty that always had a row (N19)](limit-read-misses-row.md)
- [A null value needed etcd, and kept all expired keys (null-value-needs-etcd, null-value-keeps-expired-rows)](null-value-raises-lifetime-bound.md)
- [N15: a batch that skipped the log promised a replay](one-row-batch-write-type.md)
- [K37, K112: a write that got Overloaded was readable](overloaded-write-was-readable.md)
- [N20: a batch with an oversized part stayed half applied](oversized-batch-part.md)
- [A read repair copied half of a batch (K35)](partial-read-repair.md) — *replaced by [whole-writes](whole-writes.md)*
- [After a pause, the last live node refuses requests that need the time (open)](paused-survivor-loses-cluster-time.md)
- [A read failed while a full disk was being freed (part of K75)](read-fails-while-space-is-freed.md)
- [A read repair took a round out of its snapshot](read-repair-leaves-snapshot.md)
- [Files that a replica flushed before its rebuild counted as repaired](rebuilding-flush-counts-as-repaired.md)
- [A repair that overlapped a catch-up skipped a replica (repair-skips-replica)](repair-skips-replica.md)
- [A one-row read made later reads see half of a batch](slice-read-repair-tears-batch.md) — *replaced by [partial-read-repair](partial-read-repair.md)*
- [Splits failed the read of a large partition (splits-fail-large-read)](splits-fail-large-read.md)
- [A static value made a catch-up split a batch below 4 MiB (static-value-splits-catch-up)](static-value-splits-catch-up.md)
- [A timed-out read kept running (L11)](timed-out-reads.md)
- [A read saw half of a batch (N18)](torn-partition-reads.md)
- [N22, L3: an unlogged batch got Unavailable although it was partly written](unavailable-batch-was-written.md)
- [N23: USE split a running batch between two keyspaces](use-redirected-batch.md)
- [`wait` returned before the repair of a rollback or of a raised floor](wait-ignores-due-repairs.md)
- [A conditional write hid later plain writes (B12, B18)](conditional-write-hid-later-writes.md)
- [Full disks refused serial reads (B20, O83)](full-disks-refused-serial-reads.md)
- [A future deletion in milliseconds was purged at once (B10)](future-millisecond-deletion-blocks-writes.md)
- [The lifetime purge dropped the tombstones of version numbers (B6)](lifetime-purge-drops-version-tombstone.md)
- [Writes vanished under a partly purged deletion in nanoseconds (B5)](purged-nanosecond-deletion-loses-write.md)
- [Purged Paxos state refused writes with other timestamps (B9)](purged-paxos-state-refuses-writes.md)
- [A raised grace period let writes pass under purgeable tombstones (B4)](raised-grace-revives-rows.md)
- [A read repair skipped a committed write (B13)](read-repair-skipped-committed-write.md)
- [A serial read missed a renewed row (B14)](serial-read-missed-renewed-row.md)
- [One transaction failed the others of its round (B21, O83)](short-timeout-failed-shared-round.md)
- [Transactions ignored a raised floor (B16)](transactions-ignored-raised-floor.md)
- [A speculative CREATE IF NOT EXISTS undid a later DROP (O33)](speculative-creation-undoes-drop.md)
- [A catch-up at floor ONE showed half of a batch (B19)](catch-up-at-floor-one-split-batch.md)
- [A late Paxos vote completed a majority (O13, the votes)](late-paxos-vote-completed-majority.md)
- [A node that missed a step of the clocks lost writes (B17)](missed-clock-step-lost-writes.md)
- [The simulator took a later pin for one that was not released](release-check-counts-later-pins.md)
- [A small socket buffer hid the age of a client's backlog](slow-read-ahead-hides-backlog.md)
- [The cached check of backdated writes ignored unflushed values](check-ignores-unflushed-values.md)
- [A correction of clocks reopened a void proposal (B8)](corrected-clocks-reopen-proposal.md)
- [Every repair rewrote a file of kept tombstones 16 times (CP7)](kept-tombstones-are-rewritten.md)
- [A replay revived a row whose tombstone a late capture lacked (O6)](late-capture-lacks-tombstone.md)
- [A late marker was purged over a value without a TTL (H4)](late-marker-purged-over-live-value.md)
- [A merge gave one half the lifetime horizon of the other](merge-takes-lifetime-horizon.md)
- [A proposal that was finished twice outlived the deletion of its row (B7)](renewed-proposal-revives-row.md)
- [After an upgrade, a write passed under a deletion that the earlier release had purged (CP1)](upgrade-admits-write-under-purged-deletion.md)
- [A read counted the response of an ended process (CR2, the reads)](read-counts-ended-process.md)
- [Requests timed out beside two slow nodes](timeouts-beside-slow-nodes.md)

### Schema and role statements

- [An abandoned DROP IF EXISTS dropped a table that was restored later](abandoned-drop-after-restore.md)
- [An abandoned TRUNCATE or DROP ran later, and deleted new rows (N59)](abandoned-statements.md) — *replaced by [order-of-schema-statements](order-of-schema-statements.md)*
- [A node that missed ALTER TYPE called the new field invalid](added-field-at-stale-node.md)
- [N30: ALTER TYPE during a scan aborted the nodes](alter-type-aborted-scan.md)
- [ALTER TYPE ADD failed the prepared statements that bind the type](alter-type-add-broke-prepared.md)
- [Concurrent conditional schema statements were refused as abandoned](concurrent-conditional-statements.md)
- [A statement that met a TRUNCATE had no effect (N2)](concurrent-truncate.md)
- [CREATE TABLE IF NOT EXISTS succeeded for a table that was being restored (L7)](creation-during-restore.md)
- [N59: a delayed first statement from a fast clock deleted new rows](delayed-statement-from-fast-clock.md) — *replaced by [order-of-schema-statements](order-of-schema-statements.md)*
- [N63, L6: a scan of a dropped column returned a partial result](dropped-column-partial-sum.md)
- [Each TRUNCATE or DROP kept the table's whole definition (N54)](dropped-definitions.md)
- [Two equal network delays passed for a slow clock](equal-retransmission-delays.md)
- [Permissions outlived the drop of their keyspace (N34)](grants-after-drop.md)
- [K43: a table claimed snapshots and backups that did not exist](ignored-table-options.md)
- [A late DROP deleted a restored table](late-drop-deletes-restored-table.md)
- [N3: a list removal missed elements from before ALTER TYPE](list-removal-after-alter-type.md)
- [A revoked right kept working on a cut-off node (K54)](revocation-in-partition.md)
- [K54: a node without etcd honoured a revoked right](revocation-missed-node-without-etcd.md)
- [A burst of role statements blocked DROP ROLE (N35)](role-statement-burst.md)
- [The second delayed TRUNCATE on a connection deleted new rows](second-delayed-statement.md)
- [The second retransmitted TRUNCATE of a connection deleted new rows](second-retransmitted-truncate.md)
- [A client with a slow clock is refused repeatedly (slow-client-refused-repeatedly)](slow-client-refused-repeatedly.md)
- [A statement that met a TRUNCATE had no effect at a node with a slow link to etcd (slow-etcd-link-voids-drop)](slow-etcd-link-voids-drop.md)
- [A late copy of ALTER TABLE DROP dropped the column that was added again](speculative-alteration.md)
- [A late copy of a DROP or TRUNCATE undid the client's next statement](speculative-drop.md)
- [A speculative TRUNCATE of the Java or Go driver ran again](speculative-truncate-with-new-timestamp.md)
- [A speculative copy of a TRUNCATE ran late](speculative-truncate.md)
- [A stalled TRUNCATE committed after its repetition had succeeded](stalled-truncate-after-shared-commit.md)
- [Sequential schema statements were refused just after a pause](statements-after-pause.md)
- [K44: timestamp_resolution was ignored](timestamp-resolution.md)
- [Schema listings omit a truncated table (truncate-hides-table)](truncate-hides-table.md)
- [A TRUNCATE during a rise of the replication factor left the old quorum serving (L2)](truncate-while-factor-rises.md)
- [An ALTER of over 32 columns refuses concurrent drops of other columns (wide-alter-refuses-other-drops)](wide-alter-refuses-other-drops.md)
- [A late ALTER passed the guard if a statement named over 32 columns](wide-alteration-is-unguarded.md)
- [An INSERT made a concurrent TRUNCATE fail with Invalid](write-fails-truncate.md)
- [Added shards kept revoked rights (B45)](added-shards-keep-revoked-roles.md)
- [INSERT JSON at a node that had missed an ALTER left an old value (C4)](stale-insert-json-keeps-added-column.md)
- [A node that had missed a RENAME deleted the wrong row (C4)](stale-node-swaps-renamed-keys.md)
- [A write was repeated after a TRUNCATE (B15)](truncate-repeated-visible-write.md)
- [Reads timed out during a TRUNCATE (B22)](truncate-timed-out-reads.md)
- [A pending batch survived the TRUNCATE of an empty table (H6)](truncate-kept-pending-batch.md)

### Values, paging and drivers

- [K47: a bigint lost digits in decimal arithmetic](bigint-in-decimal-arithmetic.md)
- [The Java driver took an empty page for the end of the result (spark-fails-on-empty-page)](java-stops-at-empty-page.md) — *replaced by [full-pages](full-pages.md)*
- [A large static value cut reads to one row each (N40)](large-static-cell-paging.md)
- [One rack name locked out all Python clients (N55)](names-that-are-not-utf8.md)
- [`execute()` of the Node.js driver returned a part of a small result](node-execute-returns-partial-rows.md) — *replaced by [full-pages](full-pages.md)*
- [The Node.js driver took an empty page for the end of the result (node-iterator-ends-at-empty-page)](node-js-stops-at-empty-page.md) — *replaced by [full-pages](full-pages.md)*
- [An empty first page made an existing row look absent (paused-node-sends-empty-first-page)](paused-node-sends-empty-first-page.md) — *replaced by [full-pages](full-pages.md)*
- [A prepared statement writes null to an added field](prepared-udt-drops-field.md)
- [K38: a bound value was stored as another type](prepared-value-changed-type.md)
- [A stop of two nodes fails idempotent Node.js requests (rack-stop-fails-idempotent-node-requests)](rack-stop-fails-idempotent-node-requests.md)
- [An identical copy of a table from 0.1.0 broke its prepared statements](recreated-table-changed-prepared-ids.md)
- [K38: an added field that was created again stored a wrong value](recreated-type-kept-prepared-id.md)
- [A driver repeats an append after a lost connection (K36)](repeated-append.md)
- [A graceful stop failed requests of the Node.js driver (restart-fails-node-requests)](restart-fails-node-requests.md)
- [K47: a short bound tuple gained null fields](short-tuple-gained-fields.md)
- [system.size_estimates was empty (K45)](size-estimates.md)
- [The fix of K38 broke the prepared statements of running applications](upgrade-changed-prepared-ids.md)
- [K46: a varint key lost its redundant bytes](varint-key-bytes.md)
- [An IPv4-mapped literal was another key than in Cassandra (C3)](mapped-inet-literal-misses-rows.md)
- [Small unlisted differences from Cassandra (B23)](unlisted-differences-from-cassandra.md)

### Moves, membership and disk space

- [The batch log kept the removal of two dead nodes from ending](batch-log-blocked-removal.md)
- [Two removals that each passed their check (N5)](concurrent-departures.md)
- [A leaving node became active again (N25)](decommission-after-disk-loss.md)
- [`node decommission` through the leaving node reported a failure (N58)](decommission-through-leaving-node.md)
- [A restart forgot `compact --detach` (K51)](detached-compaction-forgotten.md)
- [A replication factor that could not fit was accepted (L17)](factor-that-cannot-fit.md)
- [A full file system keeps the expired files of few tablets](full-disk-keeps-expired-files.md)
- [A large unflushed row aborted every move (L12)](large-unflushed-row-aborts-move.md)
- [Lowering the replication factor lost writes at floor ONE (N4)](lowered-factor-lost-writes.md)
- [New memtables took a disk past 98% (L16)](memtable-blocks-pass-limit.md)
- [A node started beside peers of another protocol (mixed-versions-freeze-metadata)](mixed-versions-not-refused.md)
- [A move to a dead leader was aborted 2 s late](move-to-dead-leader.md)
- [A move committed to a removed node (N61, L1)](move-to-removed-node.md)
- [The destination of a move forgot a major compaction at its restart](moved-compaction-request.md)
- [The correction of an overfilled new node stopped at 1 point](overshoot-correction-stops-early.md)
- [A removal during a raise of the consistency floor lost rows](removal-during-floor-raise.md)
- [A removal never ended while the replication factor fell (N6)](removal-while-factor-falls.md)
- [A replacement that started before its peers skipped the space check (replacement-skips-space-check)](replacement-skips-space-check.md)
- [`replaces` accepted a disk that was too small](replacement-without-space.md)
- [A replacement with the dead node's name and address skips the space check (same-name-replacement-skips-space-check)](same-name-replacement-skips-space-check.md)
- [New writes starved those that waited for disk space](space-wait-starves-writes.md)
- [A large value blocked the rebuild of a small node (B51)](large-value-blocks-rebuild.md)
- [A slow leader kept moved files for over five minutes (B53, O63)](slow-leader-keeps-moved-files.md)
- [A stalled disk on a new node filled the healthy ones (B55)](stalled-disk-keeps-moves.md)
- [The dashboard's forecast took moves for growth (B64)](forecast-counts-moves.md)
- [A node that is short of CPU time deleted 20 files a second](deletions-on-slow-cpu.md)
- [The output of a failed compaction counted as data that stays](failed-compaction-fills-the-disk.md)
- [The start and the end of a load moved thousands of replicas](load-change-causes-moves.md)
- [Moves from a node that is short of CPU time](moves-from-slow-cpu.md)
- [A busy leader without CPU time never resigned](slow-leader-stays.md)
- [Unfinished files counted twice](unfinished-files-counted-twice.md)

### Rolled-back, lost and damaged disks

- [`accept-data-loss` succeeded and had no effect](acceptance-cleared-by-stale-report.md)
- [An accepted loss discarded intact blocks (K24)](accepted-loss-discards-intact-blocks.md)
- [`tablet accept-data-loss` skipped the batch log (L20)](batch-log-loss-acceptance.md)
- [A damaged SSTable was replaced from a rolled-back replica](damaged-file-after-rollback.md)
- [A damaged replica from before a split is never replaced](damaged-parent-after-rollback.md)
- [Deleted rows returned after a damaged file was replaced (N60, L1)](deletion-during-memtable-transfer.md)
- [The last resort for an empty disk was refused (N46)](empty-disk-without-spare-node.md)
- [A rolled-back node created a replica of a new table again, empty (K22)](initial-replica-created-twice.md)
- [A log write could destroy the previous frame (K23)](log-write-shares-sector.md)
- [A lower replication factor dropped the only copy beside a rolled-back replica](lowered-factor-after-rollback.md)
- [A malformed manifest made the boot allocate gigabytes (manifest-declared-size)](manifest-declared-size.md)
- [A block of another file passed its checksum (N17)](misdirected-sstable-write.md)
- [A rolled-back replica counted as intact once it had moved](moved-rollback.md)
- [A bad sector kept all rows of an orphan from returning](orphan-with-bad-sector.md)
- [An orphan was deleted although its successor was damaged](orphan-with-damaged-successor.md)
- [An accepted rollback deleted rows from before the image (N9)](orphans-after-rollback.md)
- [Repair skipped a rolled-back replica (N10)](repair-after-rollback.md)
- [One flipped bit made an accepted rollback delete a whole orphan](rollback-damaged-orphan-deleted.md)
- [A tablet was never repaired after a rollback across two merges](rollback-double-merge-stuck.md)
- [An accepted rollback deleted half of a replica that had split since](rollback-split-orphan-deleted.md)
- [A rollback went unnoticed if its witnesses had restarted or were down (K18, N62)](rollback-without-witness.md) — *partly replaced by [returning-node](returning-node.md)*
- [An unrepaired rolled-back replica counted as intact](rolled-back-peer-permits-deletion.md)
- [An accepted rollback hid the next one (N11)](second-rollback.md)
- [A start before the disk was mounted lost its rows (N8)](unmounted-disk.md)
- [A node whose loss was accepted counted as intact](accepted-loss-counts-as-intact.md)
- [The acknowledgement of an ended process completed a quorum (O13)](acknowledgement-of-ended-process.md)
- [A cut link made a witness count as dead (O14)](cut-link-hides-rollback.md)
- [A full disk was never confirmed (B49)](full-disk-is-never-confirmed.md)
- [A node was ready before its replicas were confirmed (O50, O87)](ready-before-confirmation.md)
- [A removed node served beside peers that knew of its removal (B46, O16)](removed-node-ignores-informed-peers.md)
- [An accepted loss discarded intact blocks and partitions (B47)](salvage-discards-intact-data.md)

### Restores and outages of etcd

- [A wiped etcd forgot an accepted loss (N9)](accepted-loss-after-etcd-wipe.md)
- [Nodes confirmed a table record that they ignored](confirmed-ignored-record.md)
- [After a rebuild, two tables had one name (K21)](duplicate-table-after-rebuild.md)
- [An early `metadata rebuild` did nothing (N26)](early-metadata-rebuild.md)
- [A stale node that started first after a wipe of etcd voted (N62, N7)](first-boot-after-etcd-loss.md)
- [Nodes that had missed a change forked a tablet record (K21)](fork-after-etcd-restore.md)
- [Both branches of a restored etcd changed a table's columns (K21)](forked-column-changes.md)
- [A restore of etcd that lost nothing froze a later start](freeze-after-harmless-restore.md)
- [A move's source served nothing after a restart with frozen metadata (K84)](frozen-source-shard.md)
- [A node purged markers by the lifetime bound of a restored etcd](lifetime-bound-after-restore.md)
- [Without etcd, a table with a default TTL refuses late rows and longer TTLs (open)](longer-ttl-needs-etcd.md)
- [A rebuild applied an old DROP KEYSPACE to a newer table (K21)](lost-keyspace-drop.md)
- [A rebuild preferred a branch for its replica without a vote](merge-counted-empty-replicas.md)
- [A new node completes the majority that permits a purge by a restored bound](new-node-permits-purge.md)
- [A single node took no write to a new table if etcd stopped](new-table-without-etcd.md)
- [A node that was paused during a restore of etcd missed changes (N44, L5)](pause-during-etcd-restore.md)
- [A pause during the comparison of the mirror hides a restore of etcd](pause-in-comparison-skips-changes.md)
- [A pause during the restore check hid a restore of etcd](pause-in-restore-check-skips-changes.md)
- [A paused etcd follower slows a scale-out with small tablets](paused-etcd-member-stalls-moves.md)
- [Rollbacks that no running component knows of (K19, N7)](recovery-without-any-witness.md)
- [A removed node served again after etcd was wiped (N7)](removed-node-after-etcd-loss.md)
- [A restart deleted the source of an unsaved move (restart-deletes-unsaved-source)](restart-deletes-unsaved-source.md)
- [A restart or an ALTER ends the protection of a lost raise of the lifetime bound](restart-forgets-raised-bound.md)
- [A restore of etcd is accepted although the peers have diverged records](restore-accepted-despite-diverged-peers.md)
- [A stale node accepted a restore of etcd although its peers knew lost changes](restore-accepted-despite-newer-peers.md)
- [Nodes accepted a restore of etcd without comparing a record](restore-accepted-without-comparison.md)
- [N12: a restored etcd ran finished jobs again](restored-etcd-resumes-jobs.md)
- [A restored etcd with a raised revision still resumed jobs](restored-etcd-with-raised-revision.md)
- [Saved records grew past the fault run's limit (U7)](saved-record-growth.md)
- [A second freeze exchanged no node records](second-freeze.md)
- [One slow etcd member stalled the jobs (N45)](slow-etcd-member.md)
- [A removed node served from a restored etcd (N7)](snapshot-restore-detection.md)
- [A starting node accepts a restore of etcd without the records of any peer](start-accepts-restore-without-records.md)
- [A move deleted its source although no node had saved the commit (unsaved-commit-deletes-source)](unsaved-commit-deletes-source.md)
- [A destination that could not save its move made reads time out (unsaved-destination-fails-reads)](unsaved-destination-fails-reads.md)
- [Expired files stay after an unsaved merge or move](unsaved-merge-keeps-expired-files.md)
- [Merges on a node that cannot save its records](unsaved-merge.md)
- [A lost commit of a move lost the later writes (K20)](unsaved-move-commit.md)
- [A compaction by an operator could make a watch skip changes (K89)](watch-skips-changes.md)
- [An acknowledged DROP KEYSPACE was undone (OP7)](keyspace-drop-is-undone.md)
- [A restarted replacement completed a metadata quorum](restarted-replacement-joins-quorum.md)
- [A move's source stopped its shard's compactions while frozen (B50)](restarted-source-stops-compacting.md)
- [A restore of etcd undid a cancelled decommission (B48)](restored-etcd-undoes-cancellation.md)
- [A backup of 2,760 tables hung and could not be cancelled (B63)](job-record-exceeds-etcd-limit.md)

### Backup and restore jobs

- [N13: a changed type made a complete backup unrestorable](backup-changed-types.md)
- [K13: a backup reused a corrupt object](backup-corrupt-reused-object.md)
- [A deletion on a full volume removed the backup and freed nothing](backup-delete-hangs-on-full-volume.md) — *replaced by [backup-catalog](backup-catalog.md)*
- [N29: a backup omitted keyspaces without tables](backup-empty-keyspace.md)
- [N52: a node that could not reach the store passed the location check](backup-firewalled-node.md)
- [N50: one silent HTTP/2 connection stopped all uploads of a node](backup-http2-stall.md)
- [N36: a hung backup mount stopped client writes](backup-hung-mount.md)
- [K17: one cluster deleted a backup that another was using](backup-leases.md) — *replaced by [backup-catalog](backup-catalog.md)*
- [N27, N43, L4: a missing mount passed for an empty location](backup-missing-mount.md)
- [A backup that began during a TRUNCATE lacked that table](backup-omits-truncated-table.md)
- [N51: a backup waited for ever on a file system without a free block](backup-on-full-disk.md)
- [A move handed backup pins to another rack](backup-pins-in-another-rack.md)
- [The reads of reused objects ignored the throttle](backup-reads-ignore-throttle.md)
- [K14: a complete backup left out an unreachable replica](backup-silent-replica.md)
- [Single faults that failed a backup](backup-single-faults.md)
- [A backup did not wait for its lease](backup-starts-without-lease.md) — *replaced by [backup-catalog](backup-catalog.md)*
- [Throttled downloads marked intact objects as damaged](backup-transient-read-errors.md)
- [The verification of reused objects could neither end nor be paused](backup-unreadable-reused-object.md)
- [A complete backup with many logged batches could not be restored](batch-backup-cannot-be-restored.md)
- [Open: a deletion waits on a full volume that has the files of a cancelled backup](cancelled-backup-blocks-full-volume.md) — *replaced by [backup-catalog](backup-catalog.md)*
- [A cancelled deletion on S3 kept its marker](cancelled-s3-deletion-keeps-marker.md) — *replaced by [backup-catalog](backup-catalog.md)*
- [One cut link stalls a backup](cut-link-fails-backup.md)
- [A deletion removed the uploads of another cluster's preparing backup](deletion-during-foreign-captures.md) — *replaced by [backup-catalog](backup-catalog.md)*
- [A deletion made a concurrent backup fail](deletion-fails-backup.md)
- [N49: a deletion in a full bucket destroyed the backup and freed nothing](deletion-on-full-store.md)
- [A node with wrong S3 keys adopted pins](denied-node-adopts-pins.md)
- [A TRUNCATE before a backup could fail it](earlier-truncate-fails-backup.md)
- [K134: a backup waited for the marker of a failed deletion](failed-deletion-keeps-marker.md) — *replaced by [backup-catalog](backup-catalog.md)*
- [The manifest from before the wait for spare captures got later batches](fallback-manifest-tears-batches.md)
- [A full disk on the leader failed a large backup](file-lists-on-full-disk.md)
- [The backup of a full cluster did not fit on equal disks](full-restore-lacks-margin.md)
- [A DELETE that a gateway had failed removed a file of a later backup](gateway-503-delete-damages-backup.md) — *replaced by [backup-catalog](backup-catalog.md)*
- [K92: other uploads went ahead of a held file](held-files-across-locations.md)
- [A job did not name its hung mount](hung-mount-message.md)
- [K16: a suspended leader wrote the manifest of a deleted backup](late-manifest-write.md) — *replaced by [backup-catalog](backup-catalog.md)*
- [A short outage of a node cost a backup its spare captures](missing-spare-capture.md)
- [A table that was created during the captures left parts of logged batches in a backup](new-table-tears-batches.md)
- [A full volume of an earlier release refused every deletion](old-full-location-refuses-deletion.md)
- [One node's faulty link made a verification mark an intact object](one-faulty-link-marks-intact-object.md)
- [K16: a paused deletion could remove a file of a later backup](paused-deletion.md) — *replaced by [backup-catalog](backup-catalog.md)*
- [A backup without a job record stayed `incomplete`](refused-backup-stays-incomplete.md)
- [A backup held parts of the batches of a removed node](removed-coordinator-tears-batches.md)
- [K100: a restore left out grants and did not say so](restore-omits-grants.md)
- [`restore --partition` restored nothing for some keys](restore-partition-encodings.md)
- [`restore --roles` succeeded and restored no role](restore-roles-from-partial-backup.md)
- [N64: retention deleted the only backup of restored tables](retention-after-restore.md)
- [N14: retention deleted a backup that was being restored](retention-of-restoring-backup.md)
- [A repeated PUT of a manifest revived a deleted backup](retried-manifest-revives-backup.md) — *replaced by [backup-catalog](backup-catalog.md)*
- [N57: a changed schedule overlapped its backups](schedule-change-overlap.md)
- [A `--table` schedule stopped once one table was dropped](schedule-with-dropped-table.md)
- [S3 transfers and etcd shared one thread (L21)](shared-http-thread.md)
- [L15: retention failed without a message in the schedule](silent-retention-failure.md)
- [L14: uploads on a slow link timed out and started again](slow-uploads-time-out.md)
- [A spare capture did not count if its tablet had split during the captures](spare-capture-across-split.md)
- [A purge or a merge during the captures made a spare capture useless](spare-capture-of-other-basis.md)
- [The wait for spare captures collected 15 s of logged batches](spare-wait-collects-batches.md)
- [A loss of the quorum during the wait for spare captures fails the backup](spare-wait-outage-fails-backup.md)
- [A TRUNCATE during the wait for spare captures failed the backup](spare-wait-truncate-fails-backup.md)
- [Four stale connections to S3 made `backup create` fail](stale-connections-refuse-backup.md)
- [A TRUNCATE just after the captures left parts of logged batches in a backup](truncate-in-log-read-tears-batches.md)
- [A backup never ended after an admission with an unknown outcome](unknown-admission-hangs-backup.md)
- [An unreadable object stalled `backup verify`, and an outage marked intact ones](unreadable-object-timeout.md)
- [An unsaved merge blocks backups](unsaved-merge-blocks-backup.md)
- [Two lost splits block backups and repairs](unsaved-splits-block-backups.md)
- [A verification waited for a node without access to the store](verify-waits-for-third-node.md)
- [Another cluster deleted the backup of an accepted restore (OP3)](admitted-restore-loses-backup.md)
- [B29: a backup of a standby had half batches](backup-of-a-standby.md)
- [A catch-up of a restored table copied rows without their tombstones (B2)](catch-up-revives-restored-rows.md)
- [B27: after a correction of the clocks, writes reached no checkpoint](clock-behind-the-watermark.md)
- [A compaction without output hid later deletions from a backup (B32)](compaction-hides-later-deletions.md)
- [A conditional write was missing from the continuous backup (B26)](conditional-write-missing-from-archive.md)
- [A restore from a mirror hid the backups that were mirrored later (O12)](copied-location-hides-backups.md)
- [O8: a restore to a time lacked writes that were acknowledged just before it](exact-cut.md)
- [A backup of one keyspace made a restore partial (OP6)](keyspace-backup-makes-restore-partial.md)
- [O1: a standby lacked the last writes of a primary that was shut down](last-checkpoint-of-a-shutdown.md)
- [B37: a leader without the store stopped the watermark](leader-without-the-store.md)
- [B24, O4: a promotion needs the evidence of the primary](promotion-needs-evidence.md)
- [`metadata rebuild` let retention delete the backup of a running restore (OP4)](rebuild-deletes-restored-backup.md)
- [A repeated restore kept the rows of the interrupted one (OP2)](repeated-restore-adopts-lost-table.md)
- [OP1: the replacement of a node was a false gap](replacement-causes-gap.md)
- [B30: rows appeared after a forced promotion](replay-after-forced-promotion.md)
- [B43: a standby kept the old replication class](replication-class-on-a-standby.md)
- [A restore granted rights on tables that it did not restore (B44)](restore-grants-other-tables.md)
- [A damaged backup made a restore partial (B33)](restore-ignores-damaged-backup.md)
- [A restore skipped tombstones that the other capture had purged (B1)](restore-skips-purged-tombstones.md)
- [A restored table refused every write after a correction of clocks (B11)](restored-future-mark-refuses-writes.md)
- [Retention and the age counted a damaged backup (B34)](retention-keeps-damaged-backup.md)
- [B28: a restore to before a TRUNCATE was empty](schema-change-dated-early.md)
- [O29, B36: a schema that the leader has missed](schema-that-the-leader-missed.md)
- [B25: a standby followed a stream that had ended](standby-follows-ended-stream.md)
- [A standby purged ahead of its primary (B3)](standby-purges-ahead-of-primary.md)
- [B31, B36: when a process may continue the report of a shutdown](stop-report-of-a-shard.md)
- [B38, B39: listings of a stream blocked a restore to a time](stream-listings.md)
- [B40: a replayed TRUNCATE made a table unavailable](truncation-on-a-standby.md)
- [O3: one damaged segment failed every later restore](damaged-segment.md)
- [B35: the status looked healthy while backups failed](failing-backup-looks-healthy.md)
- [B41: one large write stopped a small standby](large-write-on-a-small-standby.md)
- [O9: a former leader of a standby could drop a new keyspace](late-keyspace-drop-on-a-standby.md)
- [O40: a revoked right survived on a standby](roles-on-a-standby.md)
- [H1, H2: a restore lacked writes that had timed out, and that reads had returned](spread-write-missing-from-backup.md)
- [CB1: the latest time was taken from an older stream](unmarked-earlier-stream.md)
- [CB3: a stale shutdown record permitted a promotion](stale-shutdown-record.md)
- [B42: a newer cluster made a location unusable for its owner](newer-cluster-locks-the-catalog.md)
- [H3: a stopped node and a later crash were a false gap](hole-of-a-stopped-node.md)
- [Gaps in the purge of nanoseconds (CP2, CP3, CP5, CP6)](nanosecond-purge-gaps.md)
- [CB8: a replayed raise of the floor made a table unreadable](raised-floor-on-a-standby.md)
- [A backup failed although a stopped node still had its pins](backup-fails-for-paused-spare.md)
- [A dropped superuser survived on a standby (CS3)](copied-role-outlives-its-drop.md)
- [The fence failed a promotion, and stalled a restore (CF4)](fence-fails-promotion-and-restore.md)
- [A fenced primary acknowledged changes of roles (CF2)](fenced-primary-takes-role-changes.md)
- [A standby's replica missed a write that was replayed as a file (CS5)](imported-write-has-no-backlog.md)
- [A change of the leader failed a backup after mirrors (SP1)](leader-change-loses-mirrored-capture.md)
- [The leader's file lists delayed its relief](leader-keeps-file-lists.md)
- [One lost checkpoint made every later time unrestorable (CS4)](lost-checkpoint.md)
- [A slow shard spent its time on visits of its pins](pin-visits-on-slow-cpu.md)
- [A promotion did not say that it had set no fence (CF3)](promotion-hides-missing-fence.md)
- [The release of an uploaded file waited behind other uploads (O64)](release-behind-uploads.md)
- [A fenced primary took schema changes after its start (CF1)](restarted-primary-takes-schema-changes.md)

### Overload and memory

- [A row of over 128 MiB stopped all scans of its table (N38)](huge-row-blocks-scans.md)
- [An overload could exceed `--shard-memory`](overload-memory-margin.md)
- [N31: small requests took gigabytes of memory](request-memory-expansion.md)
- [Writes were shed below the peak (U5)](shedding-below-the-peak.md) — *replaced by [fair-admission](fair-admission.md)*
- [A node without descriptors ignored clients silently (K107)](silent-accept-failure.md)
- [A page with slow selectors ignored its time limit](slow-page-ignored-time-limit.md) — *replaced by [full-pages](full-pages.md)*
- [N33: decimal arithmetic froze a shard](slow-selectors-froze-shard.md)
- [TLS buffers could take most of a shard's memory (K87)](tls-buffer-memory.md)
- [One row's evaluation had no bound (N33)](unbounded-row-evaluation.md)
- [Small reads took GiBs of memory (N32)](uncounted-read-memory.md)
- [An aggregate of decimals froze the replicas' shards (B58)](aggregate-stalls-replicas.md)
- [One role's aggregates made another's filter time out (B61)](aggregates-take-scan-slots.md)
- [A shortage of descriptors counted as damage (B52)](descriptor-shortage-counts-as-damage.md)
- [One role's export made another's reads time out (B60)](export-takes-result-memory.md)
- [The results of failed conditions reserved no memory (B57)](failed-conditions-exhaust-memory.md)
- [One held tablet failed the requests of its whole shard (B54)](held-tablet-takes-shard-permits.md)
- [Checking that a permit covers only local work](permit-check.md)
- [One filter copied a static value for each row (B56)](scan-copies-static-value.md)
- [Reads without a quorum stalled the healthy reads of their connection (O71)](stalled-reads-hold-result-memory.md)
- [Writes that waited for etcd delayed all others of their shard (B62)](stalled-writes-hold-shard-memory.md)
- [Large transactions froze their shard (B59)](transactions-stall-their-shard.md)
- [Work that the limit of one row or write did not count (O52)](work-limit-gaps.md)
- [On a very slow core, a backfill fails another client (O70, O89)](backfill-on-slow-core.md)
- [The reads of transactions reserved no memory (the rest of B57)](transaction-reads-reserved-no-memory.md)
- [Reads at ALL made reads at QUORUM wait or time out](slow-reads-look-like-stalled-tablet.md)
- [A semaphore admitted one waiter in each pass through the run queue](semaphore-convoy.md)
- [The CPU throttle held moves back on a slow network](throttle-on-a-slow-network.md)

### Commands

- [Commands hung on a paused node (N48)](command-on-paused-node.md)
- [Idle connections made `/healthz` fail (L18)](idle-admin-connections.md)
- [A tablet command failed when the balancer changed the same record](tablet-command-loses-race.md)
- [The slow-query log showed bound values (C6)](slow-queries-show-bound-values.md)

### The import from Cassandra

- [The import lost or doubled list elements](import-of-lists.md) — *replaced by [idempotent-list-import](idempotent-list-import.md)*
- [The import took an append for its own earlier copy](import-skips-list.md) — *replaced by [idempotent-list-import](idempotent-list-import.md)*
- [The copy from Cassandra deleted rows that tabletdb had right (C2)](copy-expires-inserted-rows.md)
- [The copy from Cassandra could miss writes that were made at ONE (O25)](copy-misses-weak-writes.md)
- [A reused state file made the copy from Cassandra copy nothing (O25)](copy-reuses-state-file.md)
- [The copy from Cassandra stored masks in place of the values (C1)](copy-stores-masks.md)
- [The guide's dual writes left wrong rows after conditional writes (C5)](dual-conditional-writes.md)

### Tests and tools

- [The etcd failover test failed during a long election](failover-test-long-election.md)
- [A test took the listener of a killed process for that of its successor](listener-outlives-process.md)
- [Two local clusters drew the same addresses](local-clusters-share-addresses.md)
- [Two MinIO servers of the tests could share a port](minio-port-collision.md)
- [A renamed local cluster started empty, and a copy controlled the original (N28, L9)](renamed-local-cluster.md)
- [The simulator took a returned file for an undeleted one](returned-file-in-deletion-check.md)
- [A Python test crashed after it had passed](driver-thread-outlives-interpreter.md)
- [A fill cache that did not fit failed every later run](full-fill-cache-fails-later-runs.md)
- [A test expected a timeout for a write that may be acknowledged](interrupted-write-test.md)
