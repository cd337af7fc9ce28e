# Recognizing a rolled-back disk and a restored etcd

**Problem.** A node restarted from an older image voted with data that lacked acknowledged writes. After a
restore of etcd, a record that still called a replica initial made its former shard create it again, empty.

## Disks

| Option | Verdict |
|---|---|
| Boot count only | Misses an image taken while the node ran, the usual VM snapshot |
| Positions in heartbeats | A busy connection sends no heartbeats, and the last interval stays invisible |
| A position in every response | 16 bytes for each write, although it changes only once for each group commit |
| A position frame ahead of a response, when the position has changed | Chosen: exact for every write that another node coordinated |

A node's own coordinator sees its acknowledgements, and forgets them with it. So positions also go to two peers
and to etcd on a timer. The position must not advance in recovery, or a boot loop would outgrow the evidence; for
the same reason the verdict is stored in the identity file.

The first rule for a replacement was "the records list enough other voters". When every node is rolled back, the
first to start passes that test and deletes its data, which may be the newest left. The rule is now that those
voters answer. A node listens only after its own check, so two bad disks cannot vouch for each other, and no
lock in etcd is needed.

## etcd

Comparing revisions alone fails both ways: the leader's heartbeat soon carries a restored etcd past any
remembered revision, and a restore that lost only heartbeats needs no freeze. So a decrease or an outage only
triggers a comparison of the records.

A freeze could have been a flag in the cluster record, but a wiped etcd has none, and every caller would have had
to check it. A wrapper around the store instead makes a frozen etcd look like an outage, which callers already
survive. Reads fail too; otherwise a move enters its handoff and only then finds that it cannot commit.

The rebuild keeps record versions unless a manifest proves a higher one. Raising all of them would make an absent
node's newer record look older, and that node would then delete replicas.

The saved records use two files that are overwritten in place. A write and rename needs free space, and cleanup,
which waits for the save, is what frees space on a full disk.

## Fewer shards

Re-homing replicas by hard links needs a log replay and a commit across two manifests and etcd. Running the old
shards on fewer event loops changes nothing durable, so it cannot lose data. It costs balance when the counts do not divide.
