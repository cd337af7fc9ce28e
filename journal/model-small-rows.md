# Small rows in the scale model

## Problem

The model moved blobs of 4 KiB, whereas the reference user's rows take 8 bytes. Its 18 disks hold 1.3 billion of those, which would take half an hour to insert at the peak rate.

## The fill

`position_backup` writes a backup, and the cluster restores it. Writing data directories would be faster, but would tie the tool to the manifest and the etcd records of one release.
The generator used to test every vehicle's token for every tablet and day, 1.7 billion times at this size. It now sorts each day once.

The rows are checked by `tabletdb bench verify`, with a state in which deleted and expired rows were never sent. So there is no second checker, and a row that returns is an error.

## Expiry during the event

| Option | Problem |
|---|---|
| Windows of a few seconds | The data expires during the fill, and write timestamps that are milliseconds apart are not the user's |
| A faked clock on the nodes | Other releases and the cluster time would have to follow it |
| Daily windows, and a TTL that ends the oldest during the event (chosen) | The time must be chosen before the fill |

A real scale-out of an hour also sees at most one daily window expire. The run waits until the expiry falls at half of the floor, and is invalid if it missed the event.
The first guess of 20 MB/s for the restore was too high for a busy machine, where a core restored 9.5 MB/s.

## Costs for each core

These go through CQL and the operator's commands, so that they run on any release. No command makes replicas differ without the cluster knowing. So `repair-difference`
lets a node miss rows, and counts its boot and catch-up with the repair.

Write amplification depends on the flushes in a window and on a window's share of the disk, and hardly on the number of old windows. Ninety windows of a second would each get one flush.
So four windows of several seconds expire in turn, each gets up to 32 flushes, and blobs fill the rest. The price is that late rows reach no old window, and that the blobs' compactions count too.

## First results

f53864a on an idle 32-core EPYC VM, 4 million rows, single runs: for each core, a split 24 MB/s, a major compaction 23, a repair of equal replicas 11, and `avg` 0.96 million rows/s.
On a busy machine, 0aa8c9c had a write amplification of 15 at 95% full with a future row, and of 21 on the untuned schema.

`dense` with 3 to 4 nodes of 1 GiB took 7.5 times its floor of 1.2 s, and completed no split meanwhile. All 106 million rows were read back. With disks of 400 MiB there was never
relief: the commit log does not move, and with the load's growth it exceeded the margin of 3 points. The load used to run while the tool waited for the expiry, which added 3 more.

At full size the generator finished within 37 s, but f53864a failed the restore. Its message was cut off; by the code, it refuses the manifest's format version 3.
