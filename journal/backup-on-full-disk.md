# N51: a backup waited for ever on a file system without a free block

**Problem.** A capture flushes its replica, and a flush needs blocks. If other files had filled the file systems of a majority, a backup
stayed `preparing`, although a full cluster is the one that an operator most needs to back up.

| Option | Verdict |
|---|---|
| Fail the backup with a clear message | Honest, but leaves the data without a backup |
| Keep a ballast file for flushes | The memtables can be larger than any ballast that a 90% full disk can afford, and another program takes the freed blocks |
| Put the memtables into the manifest, like logged batches | The leader would hold the memtables of all nodes |
| Keep encoded files in memory as pins, and upload them in turn | Doubles the memtables' memory for the whole upload, and a restart loses the capture |
| Encode and upload the memtables during the capture | Chosen |

The files have at most about 2 MiB, four at a time on a shard, so memory is bounded. They are in the store when the capture returns, so they need no
pin, and a restart or the loss of the node cannot lose them. Manifests and restores treat them like any other file.

The first failure of a shard only makes the planner prefer the other replicas. With one full node the backup therefore needs the store
only for that node's spare captures, and those have the usual timeout of 10 s. A capture that nothing can replace has 10 minutes.

**Cost.** A later backup cannot reuse these files.

**Tests.** `backup_test BackupOnFullDisks.*` failed before.
