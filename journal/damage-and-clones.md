# Damage that looked like absence, and copies that looked like rollbacks

**Problem.** On cb33e49 a zeroed segment header hid 512 of 700 acknowledged rows. One flipped bit in the last manifest frame made boot delete
the only SSTable. Copies of three nodes' directories removed the three running originals.

## Damage

A damaged last frame and a torn write have the same bytes. Only something that was written after the sync can tell them apart.

| Evidence | Verdict |
|---|---|
| A second sync for each commit | Exact, but doubles the syncs of the write path |
| A seal frame after an idle period and at shutdown | Shares a sector with the frame that it vouches for, so one zeroed sector removes both |
| The end of the previous segment in the first frame of the next | Segments are reused in any order, so a chain has gaps. If that frame is torn, the new header still raises the position, and hides a loss from the peers |
| The ends of all segments and the manifest's edit count in each new header | Chosen. The header was synced anyway, and 256 bytes fit a sector. Exact for all but the newest segment |
| One `positions` file for each node, written in the background | Chosen for the newest segment: at most four syncs a second for each node, which no write waits for. The last 250 ms still rely on the peers |

The same file proves a clean stop, and its writes probe an idle disk. Loading a shard is now separate from making it writable, because the first shard
used to delete files before the last had been checked.

`FileDamageTest` first passed for the wrong reason: after one successful boot, etcd's boot count made every later image a rollback. Its lower bound on
the number of successful boots showed that. It now restores etcd for each case, without the positions, so that the local evidence must suffice.

## Copies

| Test for "the original has stopped" | Verdict |
|---|---|
| The port can be bound | Proves it only for the same address, and not at all with a separate listen address |
| A lease in etcd, or no answer for some time | A paused or cut-off original loses its id |
| Inode numbers or a machine id | Survive a block-level clone, and change when a volume legitimately moves |
| A clean-stop mark, a refused connection, or another node registered at the old address | Chosen, together with a probe from every peer, since a firewall can refuse too |

The price: a node that crashed, and whose old IP address has vanished, needs `--accept-new-address`. Host names avoid that. A name is checked from the
peers, because a cloned machine or container often resolves its own name to itself.

[An earlier entry](disk-and-etcd-recovery.md) argued that no lock in etcd is needed, since two bad disks cannot vouch for each other. That missed originals that vouch for
clones, and an unbounded wait between check and commit. The removal is now conditional on the key that every departure changes.

## Verification before a deletion

The replacement check trusted every voter that knew of no damage, but damage inside an SSTable is found only when it is read. With such a file on node 1,
node 2 down during the writes, and one truncated log segment on node 3, node 3 deleted the only intact SSTable, and all 1,000 rows were lost.

| Option | Verdict |
|---|---|
| Keep the stale files until the rebuild ends | Also covers later damage, but a disk that is 85% full has no space for both copies |
| Periodic verification of all files | Only shortens the time during which damage is unknown |
| One call that returns when the files are verified | No timeout suits both terabytes and a dead peer |
| A job on each voter's shard, which the booting node polls | Chosen. It reads one replica at a time, and ends a minute after the last poll |

Results belong to the caller's temporary id, so a later start never relies on old ones. Every poll repeats the whole check with current records, so a
replica that has moved, split or merged is verified again, and the removal still follows its check at once. The boot timeout limits only a series of failed
checks. A peer that answers while its disk hangs therefore keeps the node waiting, which deletes nothing.

**That never ended in a busy cluster.** A poll only started the verification of a new replica, and the node needed one poll in which no replica was new. In a
fault run with 7 moves a second and a `TRUNCATE` every 3 s, 166 of 168 tablets were verified after 50 ms, and each later poll found 2 to 29 new ones, for 120 s.

| Option | Verdict |
|---|---|
| Poll faster, or let the call wait for the result | Ends the wait with small tablets, but not when reading one takes longer than the time between two changes |
| Remember the tablets that were verified once | A tablet that changes between any two polls still never finishes |
| Trust every replica that was created after the first poll | Wrong: a move between the shards of one node links the files without reading them |
| One job for each node, over the ids of the files that are live at its first poll | Chosen. The set only shrinks. A later file is written from checked blocks, checked on arrival, or a link with one of those ids |
