# Conditional writes and counters

**Problem.** Lightweight transactions need durable state for each partition, and that state must follow the tablet through moves, splits, merges and rebuilds. The targets were two round trips,
progress of 64 clients on one key, no slower plain writes, and no stranded space. [The manual](../docs/internals/paxos.md) has the result.

## Where the state lives

| Option | Verdict |
|---|---|
| A table of the node | A move would have to copy it in step with the data |
| A hidden table with co-located tablets | The balancer would have to move, split and merge pairs of tablets atomically |
| A shadow partition with the same token | Repair copies it apart from the data, so "committed" would not imply that the replica has the write. That needs a further message to drop the payload. Scans and paging states would meet keys that do not decode |
| **Static tombstones in the partition** | Chosen. A commit is one write, a prepare is one read, and nothing outside Paxos had to learn of the state, except that it may not use the disk's reserve for deletions |

Tombstones, and not values with a TTL, because they are invisible to reads without a filter, do not raise a table's lifetime bound, and are purged behind a repair and not by a clock.
The price is that a partition deletion hides the state, so its timestamp has to count as a promise. Plain reads of such a partition also carry about 50 more bytes, and see differing replicas while a round runs.

## Two round trips

A plain read, a scan and a backup must see an acknowledged write, so the acknowledgement waits for a commit on a majority. Cassandra's second variant skips that wait only for a commit level of `ANY`.

| Option | Verdict |
|---|---|
| Apply the write when it is accepted, as CASPaxos does | A merge cannot undo a proposal that loses, so its cells would surface later |
| Let plain reads finish accepted proposals | Every read path, also aggregates on replicas and restores, would have to |
| Skip the prepare after one's own commit | Helps only a repeated key on one coordinator |
| **The local replica accepts first, and the others accept and commit at once** | Chosen for a majority of two. It has the same three syncs in sequence as the classic three round trips |

The combined write has a hazard of its own. If it is logged but not applied, the replica's next promise omits it, and a later replay would commit a proposal that has lost.
The replica therefore stores its list of discarded records before it votes again. The simulator reached that 1,390 times in 200 seeds.

## Contention

Random backoff starves some clients and turns every interrupted accept into a timeout. Forwarding to a leader costs a round trip for two thirds of the requests, needs conditions that can be sent, and makes a
restart of the leader fail them. Instead the acceptors queue the prepares by ballot. A round waits only for lower ballots, so the queues cannot deadlock, and the transactions that wait on one shard share a round.

The first history listed the last 64 decisions, which is 64 ms of a busy key. One entry for each proposer is enough, because a proposer has one batch open for a key.

## Counters

A shard for each replica, as in Cassandra, grows with every move, and an increment whose leader fails cannot be repeated. A counter is instead a plain cell that a transaction rewrites. It costs a round for each
partition, and the increments of a busy one share rounds.

## Timestamps that are far ahead

A write whose cell had a timestamp over a minute ahead reported `[applied]` and had no effect. The cause was wider than that: a round compared only the greatest timestamp that it had read, so one distant cell
also disabled the ordering after all near ones, and the rows and ranges that a batch writes without a condition were not read at all.

| Option | Verdict |
|---|---|
| Raise the ballot above any timestamp | All later transactions of the partition inherit it, and their cells silently hide plain writes. One mistaken write would do that for good, and the state would never be purged |
| Give only the write a timestamp above its ballot | A partition deletion could then hide a proposal without its write, which the protocol excludes |
| Refuse if anything in the row is far ahead | It refuses writes to other columns, which work |
| **Merge the write with the newer data, once as stored and once backdated, and compare the live results** | Chosen. It uses the one implementation of the merge rules, so it covers collections, markers and every kind of tombstone. A difference raises the ballot by up to a minute, or refuses the write |

The rows outside the round's read take a `QUORUM` read from the round's first timestamp on. It skips every older file, so the deletion of a large partition does not scan it. Without newer data there is no merge.

## A purge horizon that does not fall

An uncommitted proposal from before the purge horizon is void, because a serial read can have missed it after its purge. A merge takes the lower horizon of its halves, which made such a proposal valid again.

| Option | Verdict |
|---|---|
| Use `next_purge_horizon`, which never falls | It precedes the repair, so it would void a proposal that one replica has committed |
| Use the replicas' purge marks | Marks are joined across tokens, with the same result |
| Merge only halves with equal horizons | Each merge would wait for a repair |
| **The record keeps the higher horizons with their ranges** | Chosen. The next repair removes them, and a record that was not merged has none |

## What the checks found

- The model's first failure was its own: its read repair copied a replica's current state and not the merged result. Its first mutant passed until a round could begin long after the choice of its ballot.
- Against Cassandra 5.0.9: a partition or range deletion in a conditional batch precedes the batch's inserts; an empty collection that is not frozen compares as null; and a failed static condition shows the partition's first row.
- The simulator found no violation in its first 224 seeds, which had 426,000 transactions, 70,000 moves and 2,000 rebuilds.
- Porcupine accepted all 279 histories of one run of the fault harness: 83,123 operations, 37 of them with an unknown outcome. Its 100 s had three scale-outs, 550 requested moves, kills, power losses, partitions,
  a wiped and a rolled-back disk, but no pause and no clock step.
- Porcupine at first rejected no planted bug. The driver chose a random replica for each request, so a pause soon held all four clients of a key, and no round overtook the stalled one. Each of six clients
  now keeps to its own node. One pause in 45 s of the whole harness still missed the mutant, so `tools.faults.linearizability` has six in 30 s, beside its other faults. One run of each build:

  | Build | Histories of registers that are not linearizable | Of counters |
  |---|---|---|
  | `paxos_accept_below_promise` | 2 of 35 | 3 of 38 |
  | `paxos_ignore_history` | 0 of 39 | 1 of 38 |

- The real build passed 20 of 20 runs of that scenario, two at a time on four cores: 1,034 histories with 303,195 operations, 178 of them with an unknown outcome.
- 1,000 seeds of the simulator have passed since, of three successive builds, at about 6 s of CPU each.
- A plain write runs one more test of its plan, and no other new code. Three nodes at RF 3 took 60,000 prepared inserts under `perf`, and `git blame` assigned each sample's innermost line:
  4 of 31,125 samples of user time were on lines of this feature. That does not show an effect on inlining or caches. The builds before and after it were not timed, and Callgrind did not get a node to serve.
- Four processes of cassandra-migration 2.6.1, with the Java driver 4.17 and its lock enabled, applied each of five steps once. That was one run by hand.
- A review found that a coordinator whose record lacks only the newest purge horizon could finish a proposal that other replicas had purged. Each promise now reports the replica's horizon.

## Open

- The assumption of [the rule for a returning node](returning-node.md) applies to votes too; mutant 7 of the model shows the run. A vector of boot counts in each vote would remove it.
- A condition that fails still commits an empty proposal. It could be answered after the prepare.
- Votes are not batched across partitions as plain writes are.
