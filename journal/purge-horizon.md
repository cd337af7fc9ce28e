# When a tombstone may be purged

**Problem.** TTL keeps the reference user's disks level, so purging is needed from the start. The design says: after a
repair of all replicas and a raised fence. Working through the interleavings of that sentence gave two holes.

1. *A late tombstone.* A coordinator with a slow clock, or one that was paused, dates a deletion before the horizon, and
   it arrives after the repair has scanned its key. Two replicas take it and purge it with the row; the third still has
   the row, and the next read brings it back.
2. *A late read repair.* A read takes a row from one replica before the repair delivers the tombstone, and its repair
   write lands after the purge.

| Option | Verdict |
|---|---|
| Subtract a margin for timeouts and clock skew | Safety would depend on clocks and on the length of a pause |
| Replicas refuse writes dated before the horizon | Safe, but a node with a slow clock then fails all deletes |
| Publish the next horizon and fence before the scan; coordinators move earlier deletion times up to it | Chosen for hole 1. The deletion time only schedules the purge, so moving it changes no answer. An expiry time moves only to a time that has already passed on the repairing node |
| A second fence after the scan; read repairs are never retried under a newer version | Chosen for hole 2 |

The cost is three etcd transactions and two manifest edits on each replica for each repaired tablet.
`CoordinatorTest.ATombstoneFromASlowClockIsNotBehindTheHorizon` covers hole 1.
