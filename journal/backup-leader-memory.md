# The leader's memory in a backup of millions of files

**Problem.** The reference cluster's backup has 2.4 million files, and its spare captures 1.2 million more. The leader kept a
`FileInfo` for each, and took 898 MiB; a shard has 512. Verification, restore, deletion and `backup list` each decoded whole manifests too.
A deletion also kept every key that it would delete, and a directory store every name of its listing.

## Where the file lists go

| Option | Result |
|---|---|
| Encoded, in memory | Not enough: the manifest has 141 bytes for each file, so 490 MiB with the spare ones |
| Each shard writes its list to the store | Not built. A new layout, and no capture could complete during an outage of the store |
| The leader writes them to the store as they arrive | Not built. A slow store would delay the captures beyond the snapshot time, which fails the backup |
| An unlinked file on the leader's disk | Chosen. The manifest keeps its layout, and nothing needs cleaning up after a crash |

The first 1/64 of the shard's memory stays in memory, so a small backup never touches the disk. A disk that refuses the lists raises that share to
1/4, and beyond it the job fails: a backup must not take the node down.

## What stays in memory

Each poll of a shard asks whether its pinned files are needed, spare or stored, at any time during a scale-out. Answering from the disk in
passes over id ranges would make the memory constant, but would multiply the listings and delay the release of pins. So the index stays, at 12
bytes for each file: 76 bits of a hash of the id, and the size. It is 4,096 sorted vectors that grow by an eighth; a hash table
would be up to half empty. The captures themselves take about 400 bytes each.

A deletion indexes the files of all remaining backups, whose number has no bound. It therefore does work in passes over id ranges, and
deletes while it lists. The price is that its total is not known in advance.

A restore sent a tablet's whole file list with every poll, for 7,680 imports at once. It now sends it once, two at a time for each node.

## Stalls

The first benchmark timed steps of the simulator, with one shard. With 960 shards on a real event loop, and a probe that waits as a client's
request would, the longest stall was 353 ms.

| Cause | Stall | Change |
|---|---|---|
| The driver's thousands of tasks ran in the class of client requests | 353 ms | The backup class; capture rounds, which have a deadline, use the flush class |
| An 8 MiB part outgrew its buffer, and was copied again for the request | 6 to 12 ms | Exact appends, and a copy in slices |
| Inserting a restored table's 32,768 tablets one by one | 14 to 21 ms | The trie of a new table is built in one pass |
| A deletion filtered and sorted 10,000 keys in one step; an error check copied a manifest | 10 to 18 ms | Batches of 2,000 |
| Listing 32,768 tablets with cold caches | 9 ms | 16 steps |

Stalls of up to 44 ms on a new VM did not appear on a physical machine with the same code, and were gone in one backup after the guest had touched its
memory. They are probably faults of the host.

Two simultaneous runs of nearly the final code, on that VM and returning freed memory at once, had stalls of up to 16 ms, and 10.8 ms in a restore. Most
were bursts of capture responses, whose time went to page faults. Three runs alone had none over 9.6 ms. A lower limit on captures in flight
would shorten those bursts, but risks the snapshot time.

**A wrong step.** To bound the responses in memory, 2,048 captures in flight were divided evenly among the shards. On 80 VMs the captures
then took 146 s and the backup failed, probably because a round waits for its slowest shard. The shards now share the limit.

**Not covered.** The benchmark's leader has no watch and no replicas. In a cluster, every shard also applies a restored table's records
and creates its replicas, as after `CREATE TABLE`.
