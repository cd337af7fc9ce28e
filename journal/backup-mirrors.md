# Backup: mirrors that fetch almost nothing

**Problem.** The destination of a move from a slow node copies another replica, so it cannot adopt the source's pins (O63). The [first mirror](backup-takeover.md) had it fetch a second whole capture over the link that limits the scale-out.
The source then released its files only after a pass of the leader over all captures, an exchange, a rewrite of the list of captures and a listing of the store. With 1.2 million files, each of those takes seconds to minutes.

| Option | Verdict |
|---|---|
| Capture the destination | Fails the backup after any overwrite |
| The source releases its repaired files, since two other captures have their rows | No traffic. But the slow node must still upload the rest, and two slow replicas of one tablet need an arbiter whose state a new leader lacks |
| The destination decides alone | It does not know the other captures, whose pins are partly released or moved |
| The destination pins one whole capture, and only the files of a second that can change it | Chosen |

**The rule.** Each of three racks pins either its own capture of a range, or a *mirror*: files that complete the range alone. After the loss of any rack, the other two have a mirror or two captures.
The rule concerns one rack at a time, so any number of replicas can be released, in any order and under any leader.

The files that can change a capture are those that a restore would read: unrepaired ones in intervals of time whose digests differ, and purgeable ones that overlap them. If a capture is then lost and no spare is left,
the leader *derives* it from the other capture and those files. The manifest has no new field.

The leader asks a shard with stranded files for them four times a second, reads the three lists of each range, has the destination pin what it has, chooses the cheapest mirror, and tells the source to delete.
The exchange with the spare capture follows 10 s after the last release. The fetched files go before moves on the link.

**A race.** The destination could hand the mirror back to the source just before the release arrives. So the release names the source's adoption number, which now changes before an adoption's pins are written too.

**A mistake.** The copy of a compacted file is stranded on its new holder too, and the first version mirrored it back to the node that had sent it. A capture's own node now gets no mirror.

**Files that are gone.** A node uploads its dropped files first, and then deletes them. The leader learns of that only from its next listing, and of a spare file never. So a mirror that needed 50 KB failed, and the next best one
fetched 14 MB. The leader now asks the store for the files that no node could supply. A timeout no longer leads to the next best mirror either.

**Cost.** A cluster of format version 4 no longer mirrors. A derived capture has the duplicates of its few distinct files.

**Tests.** `CaptureMirrors.*` in `backup_test` lose each node in turn after one and two slow sources, a restart of all nodes and an outage of the store, and restore rows that no single capture has.
Three older tests lost two captures of equal replicas and expected a second capture. Such a backup now completes, so their replicas differ by a row.
