# No work waits for space that the cluster has

**Problem.** Simulator seed 3727 (RF 5, full disks, one node removed and one added) ended with every node near 82% and a
rebuild that retried for ever. Its tablet was 3% of a disk, and a rebuild staged the files of all three sources before it merged
them: 10%, past the stream limit of 92%. The merge could then need one more copy, and failed after the replica had changed. The
planner saw a rebuild in flight and a balanced cluster, so it did nothing.

**Options for the rebuild.** Decided by argument; the speed of none was measured.

1. Stage the extra sources at a higher disk level. It gives 2.5% more, which large tablets exceed.
2. Stage and merge one token slice at a time. Flushed files and time windows span the whole tablet, so the worst case stays.
3. Let the sources send decoded partitions. One copy of space, but several times the network bytes.
4. Merge straight from the sources' files. The SSTable reader already reads through a `ByteSource`, so a remote one is enough.
   One copy of space, the same compressed bytes on the network, and no staged writes. Chosen. It also removed the rebuild's
   own file copy, which duplicated that of moves. The cost: each merge has one read of up to 256 KiB in flight, so a long round
   trip limits it (about 85 MB/s at 3 ms), and the sources hold their pins during the merge.

**The planner.** It cannot infer that a rebuild is refused, because a running one's reservation looks like used space, so the
shard reports the bytes. The rebuild then goes elsewhere. If no node fits it, balancing does not help: it spreads the free space
evenly, which is the opposite of what one large replica needs. So the planner evicts replicas from the node that lacks the least.
It keeps no state for this. Each eviction makes that node a better choice, and the node's admissible space is negative in the
model, so nothing flows back. Drains and splits use the same pass. So do restores: two seeds in about 1,700
failed one that had been admitted on the free space of the whole cluster, because one node lacked the space for a download.
 Moves abort on a full disk, and merges are withdrawn.

**Rebuilds that left an empty successor.** In two fault runs a healthy node went past 96% while the node that had lost its disk still had space. In one,
89 of 153 rebuilds ran on other nodes, and the balancer meanwhile moved their tablets to the successor. The successor's used bytes include the reservations of
its running transfers, and the planner subtracts their sizes again, so with tablets of 0.7% of a disk the end of its queue did not seem to fit. A rebuild now waits for
a successor on which its bytes fit, for as long as that node runs other rebuilds. The fullest disk of a run had reached up to 97.4% even in runs that passed, and reached up to 96.2% afterwards.
