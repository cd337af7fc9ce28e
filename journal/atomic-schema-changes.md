# Schema changes that take effect at one point

## Problem

Independent runs of `cb33e49` showed three wrong results. After a `TRUNCATE` in a partition, the minority acknowledged writes that were
lost. A node without etcd called the truncated table nonexistent. Raising `consistency_floor` hid 135 of 300 rows.

All had one cause: the commit in etcd was the moment of effect on the nodes that saw it, and confirmation came afterwards and only
decided the statement's reply. Siblings found by reading: `DROP` then `CREATE` or restore, a longer `default_time_to_live` (the minority
kept writing rows that expire early), column renames, and every one of them with a single cut-off node at floor `ONE`.

## Options

| Option | Verdict |
|---|---|
| Leases on the schema | Puts etcd on the data path: an outage would stop reads and writes |
| Only check for silent nodes before the commit | Leaves the window between the check and the fence. Kept as a first step, since a refused `TRUNCATE` leaves the table usable |
| Create the successor hidden, and publish it after the fence | Drivers would see the table vanish and return, and `DROP` then `CREATE` needs a second mechanism |
| **Block the name while a dropped table of that name is unfenced** | One rule for `TRUNCATE`, `DROP`, `CREATE` and restore. The state is in the table record, so it reaches every node with the drop and survives a rebuild of etcd; the separate keys and their rebuild code are gone |

A request that meets a blocked name waits up to 2 s, which hides a healthy `TRUNCATE` from clients. The cost: if etcd fails between
the two commits, that table is unavailable until etcd returns. `DROP` has no check beforehand, because it is a way out of full disks.

For a raised floor, making the `ALTER` wait for a repair would take hours on a large table. Instead writes use `QUORUM` at once, reads use
`ALL` until the leader has seen a repair that began after every node confirmed, and backups and rebuilds use the stored floor.

For the default TTL I first planned to fail writes that a replica redirects. That would fail in-flight writes during a healthy `ALTER`,
so the change needs every node instead.

A node that cannot refresh its schema now answers `Unavailable` for an unknown name. During an outage of etcd a typo gets that too, with
the name in the message.

## Checks

The simulator runs these statements through CQL under all its faults, and searches for one erasure point for each statement. My first
placement of the `ALL` rule missed `SELECT`'s undecoded path; the test of the raised floor caught it.

I had exempted `ADD`, since an unknown column makes a node refresh. An independent check showed `SELECT *` without the new column on two nodes
that lacked etcd, so every change of columns is confirmed now.
