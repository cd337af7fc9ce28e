# An independent check of digests, scans, restores and transactions

**Problem.** These features had been tested mostly in the simulator, by their authors. A model that wrote none of them read the code behind each promise, overlapped ordinary operations on real processes,
and compared what the Python driver sent and received with the promises. As in [the earlier check](independent-check.md), the scripts are not in the repository.

## Runs

The clusters had one to five nodes, mostly on one or two cores in all. The binaries were builds from between `fb002e5` and `e0bed7f`. A *power loss* is a SIGKILL and the deletion of the node's file in `/dev/shm`.

| Promise | Scenario | Count |
|---|---|---|
| A scan equals the row path | Random aggregates, filters, groups and limits over 26 columns of different types, in memtables and files, against `ac860f4` | 5,508 statements, a third of them errors on both sides |
| P1, P2; deleted data never returns | An exact model of writes and all kinds of deletion, with a grace period of 4 s. Scans run during splits, merges, moves, compactions and repairs, and after a replica has missed writes. The workload continues on each restored table. With three nodes, each replica is read alone after the last repair | 2,708 statements, 60 restores |
| A scan sees whole writes, is never stale, and is not contradicted later | Batches replace partitions while nodes are killed, paused or lose power, and tablets change. Also across a rolling upgrade from format version 3 | 3,877 scans, 74,000 batches |
| Every restored row is on a majority | In those runs, each backup is restored three times, and read with another node paused each time. The results must be equal | 93 restores |
| A restore survives faults, and a deletion damages no other backup | RF 1 to 5; kills, power losses and an empty disk; concurrent deletions. Each result is backed up, verified and restored again | 100 restores, 25 of them with a fault before their end |
| Transactions are linearizable, and a refused one has no effect | Chains of compare-and-set and counters on hot and purged keys, under the same faults, empty disks, changes of RF and of the schema, and starts without etcd | 44,313 applied conditions, 48,631 increments |
| No expired row is counted | Scans while rows expire in files and memtables | 1,895 scans |
| A client that saturates the nodes fails no other client | Counters, conditional writes, reads and scans beside a load of which 22% is shed | 468 requests, the slowest in 0.21 s |
| P3 | Transactions and scans during `TRUNCATE`, `DROP`, `ALTER`, closed connections and SIGTERM | 100 such operations |
| All | [The fault harness](../docs/testing/fault-testing.md) for 150 s; 33 runs of scripts that reproduced earlier bugs | 165,000 requests |

In these runs no write was lost, no read was stale, and no node aborted. One reproduction script fails, because it does not pass `--accept-fewer-racks`.

## Finds

| Trigger | Effect | State |
|---|---|---|
| One node of four is paused, and has stalled before | A `GROUP BY` took up to 4.5 s, against 0.17 s on the row path, because scans did not hedge | Reduced by a hedge: mostly 0.6 s, and up to 1.8 s on busy cores |
| A partition is deleted with a timestamp in nanoseconds, written by conditional writes, and then purged | Later conditional writes report `[applied]`, but have no effect. With microseconds they work | Open |
| Plain partition deletions run beside transactions on that partition | 55 transactions and serial reads got `WriteTimeout` or `Unavailable`, in a run with 14,000 successful requests | Documented |
| A floating-point sum overflows | The result differs from the row path's by more than the last bit | Documented |
| Read, not run: a coordinator's record lacks the newest purge horizon | It can finish a proposal that a serial read had reported as not applied | Fixed, except [after a merge](conditional-writes.md#open) |
| One byte in each of two objects is changed on MinIO's disk | The next backup is `complete`, and its restore had not ended after nearly a minute. With `ac860f4` it restores. One run | [Known](../docs/known-issues.md): backups no longer read what they reuse |
| Computed, not run: a reused S3 object exceeds what is left of the scrub's budget | It is skipped in every backup. That is all of a backup of under 200 equal files, and 8% of one of 1,000 | Open |

## Arguments

| Argument | Attempted counterexamples | Verdict |
|---|---|---|
| Equal digests imply equal data | Duplicates; range tombstones cut differently; a compaction or a changed window size between the steps; a purge on one side; the extreme timestamps, also on real processes | Holds |
| Overlapping repairs | A restart or a change of the record between two of them | Holds |
| Agreement of scans | A write between the evaluation and the stored digest; a hedged request across the change of mode; an unconfirmed replica; expiry during a request | Holds |
| Adoption puts each row on a majority | RF 4 and 5; removed nodes; a move or a change of RF during the restore; captures from before and after a split; a tombstone that one capture has purged | Holds |
| Paxos | A delayed `accept_and_commit` after another round; equal ballots; state that a deletion hides, a lifetime bound purges or a restore copies; a stale record | Holds, except for the stale record above |
| [The remaining losses](remaining-losses.md) | The repeated write: a request id from the timestamp, or the connection. The empty node: a marker that running nodes write into the wiped etcd | Both hold. A marker only shortens the race. The `TRUNCATE` row is rightly called a cost and no impossibility |

## Changed tests

Every change to an existing test between `ac860f4` and `e0bed7f` was read, and three earlier ones. None hides a failure.

| Test | Verdict |
|---|---|
| `FilesWithoutDigestsAreScanned` waits 2 s | As strict: the wait precedes the setup, and an assertion shows that the files have no digests |
| `BackgroundThrottleTest` reports 1 s instead of 200 ms | Follows the new behaviour. `StaysActiveIfTheFloorLowersTheLatency` covers the lower latencies |
| Two `IncrementalRepair` tests run at format version 3 | Their bounds are relative to a first repair, which now reads nothing. `DigestRepair` covers version 4 |
| `test_plan_predicts_a_scale_out` | The duration is checked to 1% instead of 10%. It no longer requires equal amounts from the sources, which nothing promises, but equal results |
| `CostAfterAPowerLoss...` | Weaker than its predecessor in two ways: it ages the stored rows by 10 s, which the design needs, and has no lower bound on the traffic |
| `AnAdmissionWithAnUnknownOutcomeKeeps...` | As strict: only the assertion on the leases went, with the leases |

## Not covered

- The checkers were not tried on mutants. Only the fault harness dropped unsynced writes or cut links.
- The tables had at most 100 MB, so few scans and comparisons needed several pages. How often two captures differed was not counted.
- The last binary ran only the checks of transactions, the upgrade, S3, expiry, overload, pauses and faults during restores.
- Rollbacks of a disk or of etcd were checked only by the reproduction scripts and by reading.
