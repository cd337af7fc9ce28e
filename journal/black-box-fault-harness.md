# The black-box fault harness

**Problem.** The promises must be checked from outside, on real processes, by code that shares nothing with the server.

| Question | Options | Choice |
|---|---|---|
| How to check a history | A linearizability search; last write wins with unique client timestamps | The second. CQL orders writes by timestamp, so each cell of each read has a small set of legal values, and one pass by start time checks them |
| How to cut the network | A proxy for each pair of nodes; a namespace for each node; one namespace with nftables | The last: no change to addresses or data paths. Nodes must bind their source address, because every loopback connection otherwise comes from 127.0.0.1. A partition that drops no packet fails the run |
| How to leave nothing behind | Track every process and mount; a PID and a mount namespace | The namespaces, which also work after SIGKILL of the harness |
| How to lose unsynced writes | SIGKILL keeps the page cache, so it cannot show a missing sync | ext4 on a loop device, and `EXT4_IOC_SHUTDOWN` without a journal flush |

**Does it find bugs?** The checker's tests plant each violation in a history. Three bugs were also planted in the server, and
each ran once for 90 s with 400 to 600 queries per second:

| Planted bug | Result |
|---|---|
| The log and the manifest are never synced | Caught at the first power loss: the node does not start |
| Compaction purges tombstones without the repair horizon | Caught: 30 `deleted_data`, and 10 more in restored backups |
| A move's source does not forward writes | **Missed** at RF 3, in 301 moves. The other two replicas have the write, and read repair or the repair every 20 s heals the third |
| The same with `--replication-factor 1`, added for this reason | Caught: 1,072 `lost_write`, 176 `stale_read` and 158 `deleted_data` |

Reading at `ONE` what was written at `ALL` would also expose single replicas, but needs a table that gives up the promises, and
driver settings that users do not have.

**A false alarm.** One write in 325,000 lost its connection to a healthy node that had joined 2 s earlier, and the driver did not
mark that node down. The Python driver closes a node's old connection when it renews its pool, with the same error as for a
connection that the server closes. The client now records `ConnectionReplaced` if another connection to the node is already open.
Forced renewals gave that name to 17 of 17 failed attempts, and SIGKILL to 0 of 56.

**Open.** A run under ThreadSanitizer, on 32 cores with a load average of 110, had no race report or wrong answer, but failed with 16
timeouts at healthy nodes. They came in the seconds after the throttles were removed during a rebuild, when the median latency
reached 4.6 s. CPU starvation is likely but not shown; the run has not been repeated on an idle machine.

## The first long run failed

A 25-minute run at `fd54f3c` (966,230 acknowledged writes, 642,467 checked reads, 26 scale-outs and scale-ins) ended with four
`deleted_data` violations, all of one row. One node's disk was full. A deletion was in flight for 102 ms; one read returned it
after 49 ms, and two reads that began just afterwards, still before its acknowledgement, returned the row.

The coordinator returned a result whose read repair had failed for lack of space, so that a full disk would not stop reads.
No quorum held that result. `ADeletionThatWasReadStaysVisibleWhileOneDiskFails` reproduces it; the logs do not show which replicas
the reads used, so the match with the run is an inference. Failing the read would break availability with one full disk. It now
leaves that replica out and uses another quorum, and returns an unrepaired result only if there is none. The simulator had
missed this in 4,000 seeds.

## The 60-minute runs

Both shared 32 cores with builds and simulator sweeps, at load averages of 70 to 200.

| Commit | Seed | Acknowledged writes | Checked reads | Faults | Scale-outs and scale-ins | Restores | Verdict |
|---|---|---|---|---|---|---|---|
| `3ece1c9` | 1 | 2,284,948 | 1,522,209 | 229 | 56 each | 69 | Pass |
| `325d802` | 2 | 2,342,968 | 1,560,307 | 233 | 33 each | 47 | **Fail**: 350 `failed_request` |

The second had no wrong answer, abort or orphan file. Its violations are timeouts at healthy nodes in two episodes of 20 s. At both
times jobs with a far higher scheduler weight ran on the machine, so CPU starvation is likely, but it is not shown. The run has to be
repeated on an idle machine, on the code with batched writes.

A 120 s run under ThreadSanitizer, at `3ece1c9` plus a split of the parser's files, passed with 39,525 writes and no race report.
A 12-minute run at `d21c672`, with batched writes and seed 3, passed.

A third 60-minute run, at `25cb820` with seed 21 on eight cores of its own, had 2,327,381 acknowledged writes, 1,549,498 checked
reads, 232 faults, 57 scale-outs and scale-ins each, and 66 restores. The timeouts did not recur. It **failed** with two cells of one
`deleted_data` read, which was an error of the checker: a replica had kept a write with TTL 3 that was refused as `Overloaded`, reads saw
that copy expire, and the client's retry then wrote it again with a new TTL. The checker now allows that while a write has a further
attempt outstanding. My first version of the rule also excused a single failed attempt; a review caught it, and both cases are tests.
The recorded history passes the corrected checker.

A fourth, at `4e02bec` with seed 12, had 2,260,616 acknowledged writes, 1,504,461 checked reads, 226 faults, 69 scale-outs and scale-ins
each, and 56 restores, with no wrong answer, abort or orphan file. It **failed** with one `failed_request`: a read attempt got
`ConnectionShutdown` from a node that was being decommissioned, 2.7 s after its last move and 1.4 s before it stopped, during a pause of
etcd. The harness counts such a node as down only from the last `status` that lists it, which was 1.2 s later. The likely cause is that
the driver got `REMOVED_NODE` from one node and closed the connection, while `status` came from another with an older view. That is not
shown: no node logs when it learns of a removal. The checker is unchanged, and the run has to be repeated.

That cause was later reproduced and removed; see [Closing client connections](client-drain.md).

## Degraded nodes

`starve_cpu` stops a node for 42 ms of every 50, `lossy_link` drops packets at random, and `slow_disk` throttles the node's loop device
through a control group. Freezing the file system in pulses would work without control groups, but a harness that is killed meanwhile would
leave processes that cannot be killed. Two runs with only these faults and `fill_disk`, of 130 and 240 s (the second without `slow_disk`), had 33
faults, 12 of them during a scale-out, and 214,268 requests. None failed.

A fifth 60-minute run, at `def5922` with seed 12, **failed** within its first 20 minutes: two backups ended with "replicas may have been rebuilt".
That rule distrusted every moved replica once any node had been removed; `cbcdaf6` replaced it. The run was stopped before its history was checked,
and has to be repeated. Eight runs of 90 s passed at `499ec38`.

## Repeating the short run

The 90 s run of `make test` failed once because a node never finished [waiting for its peers' checksums](damage-and-clones.md). After that fix it ran 116 times
between `a955a21` and `f72cd63`: 75 times with its own seed, and mostly two at a time on 8-core VMs. Six runs were under ASan and UBSan, and two under
ThreadSanitizer, the last of each at `4064caa`; no sanitizer reported anything. Six runs failed. The last 12, on the binary of `f72cd63`, passed.

| Runs | Violation | Cause | Change |
|---|---|---|---|
| 2, one under ASan | `disk_bound`, 98.13% and 98.41% | [Uncounted blocks](file-system-overhead.md), on a node that [rebuilds had filled](rebuild-space.md) | Both fixed. None in 69 later runs |
| 2 | `incomplete_run` | `damage_log` found no used file on a node that had just joined | The harness waits for one |
| 2 | `backup_failed` | Two nodes lost their disks during one backup. A rebuild does not bring back pins | **The check is weaker:** it allows this, since a backup is promised to survive one loss |

Uploading the spare captures as soon as a node is removed would shorten the time in which a second loss fails a backup. That was not tried.

## Three more long runs

Each had seed 101 and an 8-core VM of its own. Checking the history of an hour takes another 9 minutes.

| Code | Result |
|---|---|
| `a955a21` | **Stopped** after 24 minutes by the error in `damage_log`. Its 940,712 writes and 627,471 reads had no violation |
| `428adc4` with the fixes of the blocks and of `damage_log` | **Failed** with one `backup_failed` and one `orphan_file`. 2,335,405 writes, 1,555,621 reads, 243 faults, 70 scale-outs, 69 scale-ins and 64 restores had no wrong answer, failed request or abort |
| `f72cd63` | **Failed** with one `backup_failed`, after one disk was rolled back during that backup, and was stopped after 54 minutes. A copy of the first 45 minutes of its history, with 1.8 million writes, had no other violation up to the end of its shortest file. The files were copied seconds apart, so the checker's reports after that point mean nothing |

The backup was still taking its first captures when all nodes were killed, and failed 1.3 s after their restart. Its record in etcd had no snapshot time, so
the new leader can have judged the captures late only for lack of the cluster time, which `c0ae8b5` fixed. My first guess was that the snapshot time had been
stored before the list of captures. That was not the cause, but a test showed that it fails a backup in the same way, and `1d75a80` fixed it. Two other backups of that run
failed after dropped pins, which the check allows.

There was no stray file. After 708 truncations and 138 decommissions, the two files of saved records took up to 968 KiB and the directories up to 164 KiB, against
the check's limit of 1 MiB for both. The records of dropped tables and removed nodes are never deleted. I first doubled the limit for long runs; a review noted that the
growth is real, so the limit stays. A run with the doubled limit was stopped after 5 minutes. The check now also refuses any file with an unexpected name.

## Ten minutes without the backup store

`TABLETDB_STALL_SECONDS=600 pytest tests/integration/test_full_disks.py -k stalled_store` at `f72cd63`, with three nodes of 64 MiB that start 90% full. Both loads
also insert 20 rows a second with a TTL of 5 s. In both, pins were dropped, no write failed, and the backup completed and restored.

| Load | Writes | Peak use | Replicas captured again | Complete after the stall |
|---|---|---|---|---|
| New rows for 3% of each disk, and a major compaction | 12,507 | 97.2% | 14 | 19 s |
| Rewrites of the same values | 48,040 | 97.8% | 131 | 20 s |

If clients change more values than the disks can hold twice, no write fails either, but the backup does.

## An hour with seed 12

`f53864a` passed in its only run, on six cores of its own: 2,387,637 writes, 1,589,142 reads, 77 scale-outs, 76 scale-ins, 590 truncations and 67 restores.
Seven of 74 attempts to create a backup failed, all in ways that the check allows.

## A short run without a restored backup

The short run once failed under ASan without a violation. Its only backup uploaded under the throttle for 97 s. One disk was wiped meanwhile and a second was rolled back, so it failed, as the harness permits.
The faults ended before it could be repeated, and the test requires a restore.

| Option | Verdict |
|---|---|
| Take one more backup after the faults | Rejected by an independent reviewer: a pass would no longer require a backup that faults overlap |
| Run another round of faults, with the next backup | Chosen. The first round is unchanged, and so is the test's assertion |

The reviewer could not exclude that the backup would have survived without the [replacement of slow nodes' captures](backup-slow-node.md), because the log does not say which were replaced. The wiped node's captures were found
missing only 48 s after the wipe, once all other uploads had ended, as in earlier versions. Replacing them at once might have saved the backup.
