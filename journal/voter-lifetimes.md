# A purge must not rest on etcd's lifetime bound alone

**Problem.** A restore of etcd can lower a table's [lifetime bound](lifetime-purge.md). Replicas then purged markers that still hid long-lived values ([restart](restart-forgets-raised-bound.md), [new node](new-node-permits-purge.md)).
The earlier fixes looked for the lost *record*, which few nodes need have seen.

**Options.** The evidence that always exists is the value itself, on a quorum.

| Option | Verdict |
|---|---|
| The greatest lifetime in each file, as planned | The value and its overwrite can merge in the memtable, so no file ever shows it |
| The greatest lifetime that the replica has ever applied | The value can be on A and B, and the overwrite on B and C. C purges, and a read of A and C returns the value |
| The same, and a replica asks enough voters before it adopts a horizon | Chosen |

A shard sends one request to each shard with which it shares tablets of the table, each time that it reads the bound: once a minute for a TTL above 9 hours. A tablet needs as many answers as a rebuild. If one has a lifetime above the bound,
the shard raises the bound instead of purging, so the record is right again without an operator.

**Cost.** Markers stay while a tablet has no quorum. Values are dropped all the same.

**With `consistency_floor = 'ONE'`** the first version waited for every replica, so one dead node kept the keys of all expired rows on the others. It now asks those that respond. If etcd is restored to before a raise, and only a node that is down
has the long-lived value, that value can return after its overwrite has expired. The running nodes cannot tell this from a run without the value, which requires the purge. Nor can the node that returns: its peers have the same marks whether the
value's key or a neighbouring one was overwritten, and the acknowledged value must vanish in one case and stay in the other.

**No purge rule helps** if the long-lived write timed out, and only nodes that are down have it or know of its raise. In one run it was sent, and in another it was not. etcd and every running node have the same state in both. The first run forbids the purge,
and the second requires it, since expiry must go on while a node is down. In the first, the unacknowledged value can appear once its overwrite has expired.

An independent review refuted the conclusion that no fix exists. The first run forbids only that the value becomes visible, and the node that returns can tell the runs apart. If each mark also stored the bound under which it was made, a value at or below a
peer's mark with a lifetime above that bound would be known never to have reached a quorum. It was then neither acknowledged nor read, and the node could discard it before it serves. That needs a comparison at each start and a filtered rewrite, and was not built.

**Tests.** `ForkedSchema.*PurgeNothing*` and `ReplicaThatMissedTheOverwrittenValuePurgesNothing`.
