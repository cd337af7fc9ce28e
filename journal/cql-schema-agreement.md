# CQL: schema agreement without gossip

## Problem

Drivers wait after a schema statement until `system.local` and `system.peers` show one `schema_version`. A node
here does not know its peers' versions, and a dead peer's stale version would stall every schema statement in the
Node and Go drivers. So each node shows its own version for all peers, and the drivers' wait ends at once. The
server must then give the guarantee itself.

## Options

1. **Refresh on an unknown name.** This covers CREATE. It does not cover `ALTER TABLE ... default_time_to_live`,
   after which a node with a slow watch writes with the old TTL. Nor does it cover DROP and CREATE of one name,
   after which that node can have a write acknowledged by replicas of the old table that are equally behind.
2. **Exchange real versions.** Correct for live nodes, but a heartbeat between all pairs of nodes, and a special
   case for dead ones.
3. **A barrier in the schema statement.** It asks every responsive shard to confirm the new version. A shard
   waits 200 ms for its watch and then reads etcd, so normally the barrier adds no load on etcd.

We use 1 and 3: the barrier for the nodes that answer, and the refresh for the ones that did not. A DROP also
checks that the unconfirmed replicas of each tablet cannot form a quorum, and otherwise reports an unknown outcome.

A refresh that is already running may have read etcd before the caller's table was created, so callers share only
a refresh that starts after their request. 100 concurrent statements cause at most two.

Schema statements always refresh first. Otherwise `DROP TABLE IF EXISTS` on a node that is behind would succeed and
drop nothing.

## What remains

A node that missed the barrier and whose watch is behind uses the old options of an altered table until it
catches up.

A retried `DROP TABLE IF EXISTS` first succeeded without checking the replicas again;
[outside-assumptions.md](outside-assumptions.md) has the fix.

[atomic-schema-changes.md](atomic-schema-changes.md) replaces that fix, and closes the first gap for the options that affect results.
