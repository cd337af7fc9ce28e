# Starting 1,000 nodes at once

**Problem.** A start lists all records, to compare them with the saved ones. With 525,000 records that costs etcd 15 CPU-seconds, so 4 CPU-hours
after a power loss. 250 new nodes cost an hour in the same way.

| Option | Result |
|---|---|
| Save the watch's checkpoint, and resume from it | Not built. The first leader compacts the history after about a minute, and every later node would list. New nodes have no checkpoint |
| Delay each node's listing by its rank, and ask peers meanwhile | Not built. It needs no key, but the last node, started alone, would wait for hours |
| Compare digests with a peer, and fetch only the differences | Not built. A whole copy takes seconds, and each copy adds a source |
| Three slot keys for listings; the other nodes copy a peer's mirror | Chosen |

A copy must be as good as a listing for detecting a restored etcd or a rolled-back disk. Two checks make it so. Its revision is at least that
of a linearizable read by the starting node, so it has the node's last boot count. And etcd's history has the unique heartbeat that followed
it, so it is a state of this etcd. Only a real listing may freeze the cluster. A mirror lacks the tablets of a table that is being created,
and the watch would not repeat them, so the peer adds those.

A node tries a slot first. A single restart, and any cluster of up to 16 nodes, therefore lists etcd as before.

## Measuring it

1,000 maps of 525,000 tablets need 360 GB. The simulator has 1,024 tablets, and charges etcd for 512 records in place of each.

The first attempt, with 200 nodes, hardly advanced. After a cold start every node polls every other one until the cluster time is
established, and every shard probes every restarted node for the drivers' UP event, also without a client. Each such connection then has a
heartbeat every 200 ms for 10 minutes. The simulator now suspends both on all but eight nodes. In a real cluster of 1,000 nodes with 16 shards
that mesh is 16,000 connections into each node, whose cost is not measured.

## The second two-slot log

`server/record_files.cc` keeps its own frames, although `storage::RecordFile` has such frames too. Moving it would not make the code smaller:

- Directories of 0.1.0 need the old reader for good, and a migration that survives a power loss at each step, on a full disk. The files have the boot
  count, whose loss makes a good disk look rolled back.
- `RecordFile` needs the disk budget from its construction, but these files are read before the node's id is settled, and a replacement creates a new budget.
- `RecordFile` is one file. The choice of slot and the checkpoints are in `Manifest`, which reports damage, while the saved records fall back to the older copy.

Only the framing, about 45 lines, would be shared.
