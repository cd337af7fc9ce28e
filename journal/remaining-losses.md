# Why the remaining losses and wrong answers are still listed

Each has a row in the README. The first three have an argument that no independent reviewer has tried to refute in this form. The others can be fixed, and were ranked last.

## Arguments

**A failed write appears after the `TRUNCATE` of an empty table.** The write's client got no acknowledgement, so the write may take effect at any later time, or never. Take run 1, in which it reached only the unreachable
replica, and run 2, in which its request is delayed in the network until after the `TRUNCATE` and the client times out. Run 2 must store the row, since a node cannot tell that request from a new write. The clients see a timeout,
a successful `TRUNCATE` and then the row in both runs, so run 1 shows no history that they need not handle anyway. No acknowledged write is lost, and no row that a read has returned comes back.

This is no impossibility. The nodes can tell the runs apart, and in run 1 the timeout can be a `WriteTimeout` of the coordinator. A fix would fence the quorum, find it empty, and record in the tablet that the third replica must discard what it has
from below that fence. The two cheap ones are worse: a challenge puts acknowledged rows at risk, and Cassandra's way, to fail while a node is down, fails every repeated `TRUNCATE` of a Java client.

Three more were designed, and each costs more than the row:

| Option | Why it lost |
|---|---|
| Give the unreachable replica a new incarnation, and rebuild it | About 40 lines. But a pause of half a second then leaves the table with two voters, and the loss of one disk before the rebuild needs `accept-data-loss` |
| Mark that replica, and rebuild it only if it finds data when it sees the mark | It keeps the third vote. The check must precede every read, pull, move and merge of that replica, and survive a restart |
| Truncate for real, and copy what the old table took meanwhile | A crash between the two steps loses acknowledged rows |

**The Python driver repeats a write after a lost connection.** No successful response is right in [both runs](repeated-append.md). An error would be, if each such write first stored a digest at a quorum, and it would then also
fail equal writes of two processes without a fault. Cassandra applies the repetition too.

**An empty node with flags alone creates a cluster in a wiped etcd.** It has the same directory, settings and etcd as the first node of a new cluster, and [knows no peer](explicit-cluster-creation.md). Only a change of the documented
start would end that. The old cluster loses nothing.

## Not built

| Row | What stands in the way |
|---|---|
| A destroyed sector on a small shard | Each [design](log-write-shares-sector.md) adds a write to most syncs, or fills the log in a few hundred |
| A speculative `TRUNCATE` or `DROP` | See [what remains](order-of-schema-statements.md#what-remains). It needs a table that can be blocked, and nothing helps `DROP` |
| A move's source crashes, and etcd is restored from an image | The two branches give the record the same version, so no fence separates them. The source could raise the version far above any that the lost branch can have, and fence the voters before its confirmation |
| A timed-out long TTL, and a restore of etcd | [A comparison at each start and a filtered rewrite](voter-lifetimes.md) |
| Intact blocks of a file of 0.1.0 are discarded | [The index writer of format 1](accepted-loss-discards-intact-blocks.md), for files that exist only until their rewrite after the upgrade |
