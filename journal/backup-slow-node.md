# Backup: a slow node and a slow etcd

## A slow node

**Problem.** In a scale-out from 60 to 80 machines, one machine uploaded a few MB/s. It held 12% of its disk for the backup, which was 171 s of the 278 s to relief.
The backup was at 98% after 260 s, had not ended after 440 s, and did not say why.

| Option | Verdict |
|---|---|
| Copy its files to other nodes | Exists, but the slow node must still read and send them, and nodes with incoming moves take no copies |
| Release its pins, and let the spares replace the lost captures | Frees the disk at once, but the loss of one more node would fail the backup |
| Upload all spares from the start | Half as much traffic again in every backup |
| Let the capture and the spare trade places | Chosen. The slow node's files become the spare, and the existing rule releases them once two captures are stored |

Every 10 s the leader computes each node's rate and remaining time. A node is slow below two thirds of the median rate, if it needs 20 s more than twice the median time.
A capture is exchanged while the spare's node would still end first. The two needed captures of such a tablet are uploaded before other live files.

Live files were uploaded in the order of their ids, so nearly every capture was incomplete until the end. That kept all spares pinned, and an exchange would have wasted most of
what the slow node had sent. They now go in token order on all nodes.

The first version still waited, for two reasons. Bytes in a request count as sent, so a node with only stuck requests seemed to be done. And a node's last period has time but
no progress, which made the median rate 0.

**Result.** In the simulator, with one of four nodes taking ten minutes for each upload, the backup ends within a minute. It was not measured on separate machines.

**What remains.** Only a spare of the same range is used, so a tablet that split between its captures waits. Nothing is exchanged after a capture has been lost.
A round of captures still waits for its slowest node, which the message now names.

## A slow etcd

With each request delayed by 0.7 s, a backup stayed `preparing`. The leadership lasted 2 s from the start of a heartbeat, but a pause, a read and two writes took 2.5 s.
So it lapsed every 1.8 s, and each lapse stopped the drivers of all jobs.

The leader now writes without reading first. A heartbeat also states its own timeout: three times the last latency and the pause, between 2 and 8 s.
A longer fixed timeout would have delayed every failover.
