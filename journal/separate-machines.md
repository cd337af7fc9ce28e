# Scale-outs on separate machines

**Problem.** Everything had run as at most eight processes of one machine, with equal speeds and a few hundred tablets.
[docs/reference/scale-out.md](../docs/reference/scale-out.md) has the current result. This file has the earlier runs, oldest first.

## The driver

A driver that starts remote processes needs a remote shell and its credentials. Instead each machine runs one step and writes files,
and the report merges them into the demo's observations, so one set of checks judges both. Each load machine has its own vehicles
and checks its own rows. Latency histograms are not merged; the worst machine's p99 is an upper bound.

## The first runs

| Nodes | Load | Outcome |
|---|---|---|
| 6 to 8 | 20,000 requests/s | No relief: two new nodes in three racks leave one rack full. My mistake; it showed fault 1 |
| 60 to 81 | 190,000 single rows/s | Stopped after 110 s, with 5,875 failed requests. One machine lost 50-70% of its CPU time, and three more lagged. Faults 2 to 5 |
| 60 to 81 | 2.06 million rows/s in batches | Relief in 176 s, no wrong answer, no failure under the load. The fill had timeouts, and 39 reads of the read-back failed |
| 60 to 81 | The same | Relief in 170 s; every hard limit held |
| 15 to 21 with faults, twice | 20,000 requests/s and the checked history | No violation |

The last two large runs left out the slowest 6 and 8 machines of a short test, and their fill had a quarter of the concurrency. Slow
machines remained, because the steal time appears only under load. The 39 failures came from 7,400 concurrent reads of 32 KiB rows
during the restore; the last run read after the restore, with a quarter of that. So the runs differ in more than the fixes, and
only the effects in the next table belong to one change.

## What broke

| | Symptom | Cause | Change | Effect |
|---|---|---|---|---|
| 1 | Three of six nodes had no replica of the table that took the load, and the others sent up to four times their packets | A table of one tablet weighed as much as all 1,024 tablets of another, so the pass for token ranges emptied its nodes | A table with fewer than 16 replicas for each shard weighs less | Before: 6,500 moves during the fill of 6 nodes. After: none on 60 nodes |
| 2 | Lagging nodes got up to 1,915 replicas instead of 1,651, and 566 moves aborted | A node that had missed writes counted as empty. After its catch-up it would have been over 100% | A replica counts with at least its tablet's median size | A node at 67% among others at 85% got no move, and caught up in 40 s |
| 3 | Every cleanup took half a second, and seconds on slow machines | It first encoded and synced all 33,000 records, on shard 0 | Changes are appended to the checkpoint | Median from commit to removal: 0.5 s to 0.05 s |
| 4 | The slowest node timed out client writes for minutes after the fill | Probably catch-up: 180 shards each sent it 32 repairs at once | The nodes share one limit | Not measured alone, and there is no test |
| 5 | 21 nodes took 13 s to boot, and etcd was short of CPU | Four listings for each boot, and 81 watches | [large-clusters.md](large-clusters.md) | First move after 4 s; etcd used 1.3-1.8 cores instead of 2.0-2.6 |

**Wrong guess.** Moves started in waves 2.5 s apart, and I took fault 3 for the cause, since the planner shares shard 0. After its fix
the waves were 1.2 to 2.4 s apart, and the first minute moved about the same bytes (93 and 96 GiB).

## Why those runs missed the targets

- **Single rows.** On three nodes, 30,000 writes/s already used 70% of each machine, and a core of that was the tunnels. A
  coordinator shard with 1,000 writes/s and 177 peer shards has nothing to batch. Batches of 12 rows raised the server's CPU for a
  request only from about 300 µs (one sample of one node) to 400 µs, so the cost is in packets and wake-ups. For the same reason 3
  and 60 nodes cost the same: at this load neither batches. At saturation 3 nodes took 45,000 writes/s each, and 81 nodes 7,000.
- **Relief.** The first 30 s moved 2 GiB/s, half of what idle machines copy. The rest belongs to the slowest machine, which must
  send or receive its full share with the CPU that the load leaves. The floor adds up idle machines and sees neither.
  [A later analysis](time-to-relief.md) found further causes.
- **Latency.** The steady p99 varies from 146 to at least 398 ms between seconds in the second large run, before any background work.

## Not done at that time

- A coordinator shard lets a slow replica fall behind by a fixed number of bytes, so the backlog of that replica grows with the
  cluster. Under an unlimited fill it exceeded the 5 s timeout, and writes to tablets with two such replicas failed. A limit that
  shrinks with the node count would make every client wait for the slowest machine sooner; the two were not compared.
- The backup had 144,000 objects of about 50 KiB. A shard with an upload limit sends one at a time, so it ended 70 s after relief.

## 60 to 81 nodes, with batches

21 nodes joined 60 that were 89% full and held 99,078 tablet replicas, under 2.06 million acknowledged rows/s. Every hard limit held in
the first run, and the second violated two. [time-to-relief.md](time-to-relief.md) calls them the second and the third run. They
had three allowances: the rate needed batches, 93% of the bytes took no load and were not backed up, and the slowest machines were left out.

| | |
|---|---|
| Nodes | 4 AMD EPYC cores, 3 shards of 2 GiB, and a 7.8 GiB ext4 file system on a loop device. No TLS. Three racks, which is why 21 nodes join and not 20. They are the 81 of 89 machines with the fastest links |
| Other machines | 3 etcd members, one MinIO server on ext4 and 8 load machines |
| Network | User-space tunnels with a round trip of 2 ms or more, which take about one core of each node. An idle node sent 126 to 628 MiB/s before run 1, and 96 to 387 before run 2. Speeds vary between runs, and machines lose up to a third of their CPU time to other guests |
| Load | 182,000 write requests/s, mostly unlogged batches of 12 rows of one partition, and 9,600 checked reads/s, on 800,000 vehicles with the Zipf exponent 0.7. Another 3,800 writes/s have a TTL of 20 s |
| Data | RF 3. An archive table of 16,384 tablets has 93% of the bytes and takes no load. The load goes to two tables of 8,192 tablets |
| Background work | A backup (13.4 to 13.8 GiB in 185,000 objects) and a major compaction of those two tables, and splits of the archive's largest tablets. Uploads and compaction are limited to 16 MiB/s for each node. The archive is not backed up, because it does not fit in the store |

The runs had different machines, and run 1 an earlier version, in which a shard with an upload limit sent one file at a time.
[The demo](../docs/testing/demo.md#figures) defines the figures. Disk use comes from `statvfs` twice a second, and a p99 is that of the
worst load machine. The fill before a run has no rate limit; before run 1, 1,024 of its 10 million writes timed out.

| Figure | Run 1 | Run 2 | Limit | Target |
|---|---|---|---|---|
| P1: acknowledged rows missing | 0 of 679,270,835 | 0 of 504,736,637 | 0 | |
| P2: stale reads | 0 of 3,122,569 | 0 of 2,298,103 | 0 | |
| P3: node aborts | 0 | 0 | 0 | |
| P4: longest wait on a compaction | 0.12 s | 0.16 s | 60 s | 0.25 s |
| P5: commit until space is free | 2.24 s | 19.6 s | 300 s | 2 s: missed |
| P6: uploads ahead of a held file | 2 | 4 | 4 | |
| P6: upload until space is free | 1.58 s | **12.8 s** | 5 s | 1 s: missed |
| Failed requests | 0 of 63,680,682 | **1,809** of 46,888,587 | 0 | |
| Restored rows missing | 0 of 16,723,148 | 0 of 16,507,030 | 0 | |
| Expired rows returned | 0 of 1,245,786 | 0 of 916,488 | 0 | |
| Peak disk use | 91.0% | 91.2% | 98% | |
| Moves; most in flight; aborted | 25,442; 2,203; 1 | 25,550; 2,210; 38 | | |
| Splits | 1,812 | 4,041 | | |
| Moved bytes, and times the minimum | 106 GiB, 1.00 | 106 GiB, 1.00 | | 1.05 |
| Time until the new nodes are filled | 70 s | 135 s | | |
| Time to relief, and times the floor | 208 s, 12 | 160 s, 5.4 | | 1.25: missed |
| Write p99 before; in the median and the worst second | 158; 193, 847 ms | 129; 178, 738 ms | | 1.5 times: missed |
| Read p99, likewise | 174; 200, 478 ms | 151; 193, 2,315 ms | | 1.5 times: missed |
| Server CPU for each write request, reads included | 356 µs | 352 µs | | Twice that of 3 nodes with the same load for each, which was 374-386 µs in an earlier version |

**The violations.** From 18 to 38 s of run 2, one initial node had 2-4% of its CPU time idle and lost 18% to other guests. It missed
heartbeats, its connection attempts failed, and its cleanups waited. Requests failed only in that interval. On the other nodes,
P5 and P6 were at most 2.9 s.

**Relief.** The floors are 17 s and 30 s: the idle new machines took 6,354 and 3,644 MiB/s together, each counted with the lower of its
`iperf3` and direct `dd` rates. For run 2, all machines sent and received at once, so its floor is probably too high.

| Seconds of run 2 | What happened |
|---|---|
| 3 | The first move started |
| 33 | 90% of the bytes had moved, as in run 1 |
| 130 | All but three initial nodes had uploaded enough of the files that only the backup held |
| 160 | The last move ended. Most moves after 70 s had one source, which lost up to 43% of its CPU time and sent under 10 MB/s |

The one MinIO server bounds the uploads, at about 1,150 objects/s. With files of 76 KiB that is 1.4 MiB/s for each node, of the 16 that the
limit allows. Logs and other files that are not live take up to 2 of the 3 points that relief allows.

**Write rate.** A request costs about five packets on the nodes, because 60 nodes leave little to batch between two of them. With
single-row inserts and no rate limit, the 81 nodes of an earlier run took 500,000 to 700,000 writes/s. Each then sent 22,000 to
32,000 packets/s, and the tunnels used as much CPU as the server, about 1.2 cores.

## 15 to 21 nodes, with faults

In a smaller run, of an earlier version, 6 nodes joined 15 that were 87% full, under 20,000 single-row requests/s and the clients of the
[fault harness](../docs/testing/fault-testing.md). Streaming was limited to 10 MiB/s, so that about 200 moves were in flight during each fault.

| Fault | Duration |
|---|---|
| Power loss of an initial node, then of a new node | 6 s and 5 s until it serves |
| Pause of a node | 8 s |
| Partition of a node, later of half of the nodes with one etcd member | 8 s each |
| SIGKILL of the etcd leader | 13 s |
| A disk limited to 100 operations/s | 18 s |
| Power loss of every node and etcd member at once | 8 s until all serve |
| A machine destroyed with its disk, and `node remove` | 45 s until the cluster has settled |

The checker found no violation in the history of 290,637 requests. None of 6,781,139 acknowledged rows was missing, and the backup
restored completely.

## 18 to 24 nodes, with single rows

These runs have none of the three allowances. They have links capped at 400 Mbit/s, and 156,000 requests/s.

| Version | Outcome |
|---|---|
| `3a6f077`, with the old transfer protocol | The disks were level after about 50 s. Read p99 rose from 45 ms to 400-800 ms, and 173 requests of one client failed as `Unavailable` |
| `119015f`, with the first [delay window](receiver-scheduled-transfers.md) | Only 5 MB/s moved into each new node |
| `359f778`, with disks of 3 GiB | The new nodes were filled after 42.5 s, with 1.00 times the minimum bytes. Relief took 103 s, 2.8 times the floor. Write p99 rose from 59 ms to 579 ms in the worst second. None of 79 million requests failed. Three of 3,043 held files had 15 to 18 uploads ahead, which violates P6. After the upload limit was removed at 80 s, one node uploaded only 3-4 MB/s, and ended over 150 s after the others |

The last run has no read-back. Its load started before the fill had saved its state, so 820 reads reported filled rows as never sent. The steps of a client
now lock its state. The next run, of `359f778` too, had disks of 2 GiB to save time. None of its 42 million requests failed and its backup restored, but 8 of
4,823 held files violated P6's order, P5 was 32.8 s, and the moved bytes were 1.19 times the minimum. Its moves ended at 47 s, and relief came at 115 s, 4.7 times
the floor. With uncapped links, 24 nodes then took 835,000 writes/s and 3 nodes 135,000.

The report did not know two effects of [handing over pins](backup-pin-handover.md), and counted up to 1,267 uploads ahead of a held file instead of 8.
A source can adopt a file again long after it has removed it. And two nodes can upload one file, of which the store keeps only the later time.

## The faults of that run

The changes ran together, so an effect belongs to one change only where the symptom is its own.

| Symptom | Cause | Change | Effect |
|---|---|---|---|
| 1,672 late moves | A regrouping. Moves that start while nodes still join leave single tablets between groups, and each counted as a whole peer | Peers are weighted by their common tablets | A model of the scale-out has 8.1 peers, and 2.5 weighted ones. Moved bytes: 1.19 to 0.99-1.01 times the minimum |
| Relief waited for uploads | Splits and compactions turned 10 points of every disk into held files. Copying those elsewhere cannot help, because the new nodes would pass 98% | While moves free a disk, and as long again, splits and major compactions rewrite pinned files only for a twentieth of the moved bytes, or as uploads make room. Regular compactions leave pinned files out | The median source has relief when its moves end. Splits end later |
| One cleaned-up file in six was not handed over | Mostly, by reading, the destination had split or compacted it before the offer came | It waits 2 s | Little or none: 11-23% were still uploaded by the source, often because that upload ends first |
| 35 files uploaded twice | The source had sent its last chunk when the pin was handed over | An adopted file waits 2 s | 3 of 497,000; 29 of 85,000 in the overloaded run |
| P6's order | Besides `9835698`: short uploads could pass between a cleanup and the next ranking | They pause meanwhile | At most 3 ahead, except on a restarted node before the report knew of restarts |
| P6's release took 4.4 s on the leader, in a run from 3 to 6 nodes | Its saturated shard made 35 deletions a second, because each step queued behind the requests | Deletions run in the flush class | 0.9-1.2 s |
| One node uploaded 3-4 MB/s without a limit | The pacer took missing samples for a delay of zero, and so a standing 4 ms for a queue | They no longer lower its base | Only a unit test shows it. Later runs set a limit after 15 s, and their last uploads still took one to three minutes |

The first rule for held files stopped all splits while 0.5% of the disk was held, and only during moves. Regular compactions kept more than that held, so no split
would have run. With the twentieth, but with regular compactions exempt, 3 points stayed held, and the deferred splits added 3 more as soon as the moves ended: relief
took 68 s although the moves had ended at 40 s.

Two definitions changed, so relief and P5 do not compare exactly with the runs above. The final level now leaves out held files and keeps the logs, which do not
move. Files whose pin is handed over have their own row beside P5.

| 18 to 24 nodes | Outcome |
|---|---|
| 302,000 writes/s | 420,033 of 66 million requests failed; no row was lost or stale. Three new nodes fell behind by 1.4 to 3 million writes and caught up only when the load ended. One spent a quarter of its shards' time scanning its pending writes for each flush and compaction step. Those are now indexed by token; that load was not tried again. The backup was not restored |
| 151,000 writes/s, a power loss and a slow disk | No failed request of 27 million, no violation in the history, and the backup restored. The two nodes with faults released a file up to 18 s late, and the others 0.9 s; the report has judged them separately since. The fill overshot its limit of 90%, to 90.6% |

## 60 to 80 nodes, with single rows

**First attempt: the backup failed.** The new nodes started 16 s after the backup, while it was still capturing. The captures took 146 s, so some came after the
snapshot time of 60 s, and a table with a TTL had purged by then. No request failed until the servers were stopped. Nothing split, so the attempt was abandoned.

A round of captures waits for its slowest shard, and each of the 180 shards had 11 captures in flight. The leader's shard, which also plans, answered clients in
up to 2 s. That explanation comes from reading and from a profile without any capture code. The shards now share the 2,048 permits, and captures and their planning
run in the flush class. In both later runs the new nodes started after the captures, which took about 50 s with the indexing that follows. **A backup that starts
during a scale-out of this size was not tried again.**

**Second attempt.** Abandoned before the new nodes started, at 85% full. Two slow machines shared tablets and timed out 22 writes of the fill, and each client with
a timeout stopped filling. The first attempt had had 14. The fill now counts them and goes on. Run 1 continued on this data, after a restart of all nodes.

**Slow parts.** In run 1 the last 2% of the files took three minutes to upload, at about 45 a second, mostly from the slowest machines and the leader's shard. A restore waits for its slowest node, and for the slowest MinIO server.
In the restore of run 1, most nodes had ended after four minutes, and one had two thirds of its data after five and a half. It was stopped at 98% because run 2
needed the machines, and a mistake in a script then deleted that backup. The restore of run 2 went into 16 nodes, lost one of their machines, and
went on after `node remove`. It was at 99.9% after 515 s when the machine time ran out. In its last seconds it was waiting for a MinIO server that refused connections,
for an unknown reason. Neither was read back.

## 60 to 80 nodes of 4 cores, with and without faults

Later runs are in [where-the-time-goes](where-the-time-goes.md).

### Setup

| | |
|---|---|
| Nodes | 4 AMD EPYC cores, 3 shards of 2 GiB, and only 2 GiB of an ext4 file system. No TLS. Three racks of 20 gain 7, 7 and 6 nodes. No machine was left out; some lost a third to a half of their CPU time to other guests |
| Other machines | One etcd member, 13 MinIO servers that store in memory, and 16 load machines |
| Network | Each node's link is capped at 400 Mbit/s. Traffic goes through user-space tunnels that take about one core of each node. Speeds vary between runs, and processors by up to a factor of 2 between machines |
| Load | 536,000 requests/s on 1.6 million vehicles with the Zipf exponent 0.7. 5% are checked reads, and 5% of the writes are late data. Another 2,700 writes/s have a TTL of 20 s |
| Data | RF 3 and 95,000 replicas. All six tables take writes. An archive table, filled with rows of 32 KiB, has over 90% of the bytes and takes 100 requests/s |
| Background work | A backup of every table (68 GiB), a major compaction of the two busy tables, and splits of the archive's largest tablets. Each node may compact 16 MiB/s and upload 5 MB/s |

The load is the reference load for each core. Twice that, 1 million writes/s on 60 nodes, is more than the slower of these machines sustain: at that load for
each node, a run from 18 to 24 nodes failed 0.6% of its requests.

To shorten the runs, the upload limit was raised after relief. In run 2 the load ended when 99% of the backup was uploaded. Run 1 is `4064caa` with the change of
`edc7518`, and run 2 is `59a2ec0` with that of `fbd9bd7`.

### Results

[The demo](../docs/testing/demo.md#figures) defines the figures, except for relief. Here that is the time until every initial node is within 3 points of its rack's
final level: its share of the live bytes, plus its logs. The floor is the time that the new nodes' links need for those bytes, in the rack that gains 6 nodes.
Disk use comes from `statvfs` twice a second, and a p99 is that of the worst load machine.

| Figure | Run 1 | Run 2, with faults | Limit | Target |
|---|---|---|---|---|
| P1: acknowledged rows missing | 0 of 246,378,629 | 0 of 144,861,891 | 0 | |
| P2: stale reads | 0 of 11,792,228 | 0 of 7,542,949 | 0 | |
| P3: node aborts | 0 | 0 | 0 | |
| P4: longest wait on a compaction | 0.12 s | 0.27 s | 60 s | 0.25 s: missed in run 2 |
| P5: commit until space is free | 3.5 s | 20.3 s | 300 s | 2 s: missed |
| The same, if a backup's pin is handed over first | 22.6 s | 22.9 s | 300 s | |
| P6: uploads ahead of a held file | 3 | 3 | 4 | |
| P6: upload until space is free | 1.2 s | 1.1 s; 3.7 s with a fault | 5 s | 1 s: missed |
| Failed requests of the load | 0 of 236,905,069 | 0 of 151,563,719 | 0 | |
| Failed reads of the read-back | **17** | 0 | 0 | |
| Writes that timed out in the fill before the run, which has no rate limit | 22 of 1,607,453 | 0 of 1,599,243 | | |
| Restored rows missing | Not measured | Not measured | 0 | |
| Expired rows returned | 0 of 1,294,385 | 0 of 758,122 | 0 | |
| Disk use when the backup starts; when the new nodes start; peak | 89%; 91%; 92.6% | 89%; 92%; 93.5% | 98% | |
| Moves; most in flight | 24,501; 2,211 | 24,923; 2,589 | | |
| Splits | 4,778 | 4,793 | | |
| Moved bytes, and times the minimum | 26.0 GiB, 0.99 | 26.5 GiB, 0.99 | | 1.05 |
| Time to relief, and times the floor of 25 s | 62 s, 2.5 | 75 s, 3.0 | | 1.15: missed |
| Write p99 before; in the median and the worst second | 188; 604, 1,208 ms | 342; 461, 2,064 ms | | 1.5 times: missed |
| Read p99, likewise | 180; 558, 1,174 ms | 346; 424, 2,047 ms | | 1.5 times: missed |
| Server CPU for each write, reads included | 139 µs | 133 µs | | |
| Peak memory of a node | 3,182 MiB | 2,235 MiB | | |
| Backup: until `transferring`; until `complete`; uploaded files | About 50 s; 385 s; 497,134 | About 50 s; 335 s; 470,812 | | |

**The failed reads.** The read-back of run 1 kept 4,096 reads of the archive in flight. They filled the capped links, and nodes missed heartbeats. The rows of those
17 reads are unchecked. Run 2 read the archive with a quarter of that concurrency; the servers' behaviour under such an overload has not changed.

**The faults.** From 18 s after the new nodes had started, one initial node's disk did 20 operations/s for 20 s. At 22 s another node of that rack lost power,
and it served again 17 s later. The load used neither as a coordinator. Four clients of the [fault harness](../docs/testing/fault-testing.md) used all nodes, and the
checker found no violation in their 439,253 requests. Ten of those timed out, all on the node with the slow disk. The driver repeated 305 others after it had replaced
its own connection to a new node. The counts of moves lack those that the restarted node had made before.

**The restore.** Both backups completed. Their restores into empty clusters of 20 and 16 nodes were stopped for lack of machine time, at 98% of the bytes after
6 minutes and at 99.9% after 9. The largest backup that was restored and read back is that of a run from 18 to 24 nodes with the same faults: 124,584 files,
into 6 nodes, with none of 1,370,486 rows missing.

**Relief.** The time of run 1 went here:

| Seconds | What happened |
|---|---|
| 0 to 8 | The new nodes started over 3 s, and the first plans took the rest. The leader plans on a shard that also serves the load |
| 8 to 32 | The median new node received 41 to 48 MB/s of the 50 that its link carries, 37 to 40 MB/s of it for moves. The floor assumes 50 for moves |
| 32 to 44 | The median new node had 11% of its CPU time idle, and its moves slowed to 22 MB/s |
| 44 to 62 | The median initial node had relief. The last few per cent of the bytes moved between the slowest machines |

### Peak write rate

Step `peak` ran for 30 s against an empty cluster with capped links, with single-row inserts and the Zipf exponent 0.7. Each row is one run, and counts the seconds
in which all load machines ran; no request failed in those. The row for 60 nodes is of `c979c00`, and the others are of slightly earlier commits.

| Nodes | Load machines | Requests in flight | Writes/s | For each node | p99 |
|---|---|---|---|---|---|
| 3 | 7 | 28,672 | 272,000 | 90,600 | 268 ms |
| 18 | 16 | 65,536 | 827,000 | 45,900 | 214 ms |
| 60 | 49 | 200,704 | 1,350,000 | 22,500 | 407 ms |

The target for 60 nodes is 2 million. The probable cause of the decline is that each load thread connects to every shard, so a connection has 152, 25 and 8
requests in flight, and a packet carries ever fewer. On these machines the cost is mostly for each packet. The peak was not profiled.
