# Rollbacks that no running component knows of (K19, N7)

**Found by** reviews of the recovery design. Both are open, with expected failures in `tests/known_bugs/test_recovery_limits.py`. N7 is [fixed for a restore from a snapshot](snapshot-restore-detection.md), and remains for an image of etcd's directory.

**K19.** After a rollback of etcd and all disks, every stored byte equals that of a cluster that lost power at the time of the images. That cluster must start by itself,
so this one starts too. The clocks show only a longer downtime.

The only outside witness is the backup store. Most clusters know no location at their start, a backup shows only rollbacks past its own time, and a start would have to wait
for the store or go on without the check. It could detect some cases, and would return no write.

**N7.** A removed node that starts alone with a restored etcd sees the same as a member whose peers are down. It could wait for a majority, but a member must not: tables with one replica or
`consistency_floor = 'ONE'` are promised to serve then, and `MinorityChangesTabletsOnceTheDeadNodesAreRemoved` requires it. Nor would a majority be enough, since
one node can commit a removal. The node stops, and keeps its files, when a peer that knows of the removal starts.
