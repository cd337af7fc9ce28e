# B31, B36: when a process may continue the report of a shutdown

**Found by** an independent test of continuous backups.

**B31.** All nodes restarted on full disks, got space, took writes and crashed. No gap was reported, and a restore lacked those writes.
A start on a full disk stores no boot id, so the process after the crash had the sequence number that follows the clean shutdown, and continued its report.

A process now consumes the stored report before it claims any coverage. That alone fails if the store is down for the whole life of the process, so a report is also not continued if the node's
record has no boot id, which is what such a process registers. That left a process that lacked disk space, etcd and the store together.
Its writes are the one trace that it must leave, so from format version 5 on the report has the position of the shard's commit log, and is continued only at that position.
A marker file was rejected, because a full disk may refuse that too.
A start on a full disk is still a hole of that node.

**B36, first trigger.** A restart of all nodes with more shards was a gap, because a new shard has no report to continue. A shard beyond the registered count now starts like a new node.

**Also.** A shutdown that outlasted the estimate of the cluster time stored no report. It now seals the last segment with the lower bound, which stays valid.

**Tests:** `StartOnFullDisk.*`, `ArchiveContinuity.AProcessWithoutDiskSpaceEtcdAndTheStore*`, `ArchiveContinuity.ARestartWithMoreShardsLeavesNoGap`. **Cost:** one `PUT` for each shard at a start.
