# One rule for a returning node (K18)

**Problem.** A restarted replica voted unless some evidence proved that its disk was stale. Each new kind of evidence closed one case and left the next:
a witness that was down, the last half second before a crash, the writes that the node coordinated itself ([rollback-without-witness](rollback-without-witness.md)).
The burden of proof was on the wrong side.

## What a vote promises

| Use of a restarted replica | Sound without further knowledge? |
|---|---|
| It acknowledges a new write | Yes, the write is synced. But a lost fence must not admit a write under a replaced record |
| It answers a read, or is captured for a backup | No. It stands for every write that it has acknowledged |
| It is a source of a rebuild | No, unless all remaining voters are sources |
| It is the source of a move | The copy is as good as the source, and no better |
| It is a source of another replica's catch-up | Yes. What it lacks is on another voter, from which it must fetch it anyway |
| It takes part in a repair, and so in a purge | Yes, a repair compares all voters. But it must not have lost an earlier repair |

## The rule

Every replica of a restarted node is *unconfirmed*. It takes writes, and it answers, but its answer does not count towards a quorum unless all voters answer.
It becomes confirmed in one of two ways:

1. **It fetches what it can have lost.** It compares the recent data of every other voter, or of `get_required_source_count()` confirmed ones; see The cost of a confirmation.
2. **A witness of the last process's end confirms the disk.** Such a witness has seen every acknowledgement of that process, and knows that it had no unconfirmed replica.

No peer is such a witness. A peer learns a position only after the sync, so no peer's disk has the position of the last write, and storing it first would be a second sync on the write path.
Nor does any peer see the local acknowledgement of a write that the node coordinates. There are two witnesses:

| Witness | Sees | Is lost |
|---|---|---|
| A page of shared memory on the machine | Each shard's position, stored before each response, local ones too | When the machine or the container restarts |
| The mark of a clean stop in the `positions` file | That nothing follows on this disk. etcd's boot count adds that no later process has run | With a crash |

So a killed process and a graceful restart vote at once, and only a node that lost power catches up first.

## Safety

Let N be the number of slots, and W the majority. The invariant is that a confirmed replica has every acknowledged write for which it was counted, if any disk still has it.

- *Catch-up.* Such a write is on W − 1 other voters. Either all of them are compared, or N − W + 1 confirmed ones, which include one of them.
  That voter applied it after the start of the replica's loss window, less 5 s. A replica whose vote is not in the saved records compares everything.
- *Witness.* The disk reaches the last position of a process that satisfied the invariant. Both witnesses record an unconfirmed replica, so a second restart confirms nothing.
- *Reads.* A read has W confirmed answers, of which one has each write, or it has the answers of all voters that an unconfirmed one needs (see the review below). The rebuild and the replay of the batch log count alike. A backup captures only confirmed replicas.
- *Moves.* The last forwarded batch says whether the source is confirmed, and the destination takes over that state before the commit.
- *Fences.* An unconfirmed replica refuses versions below that of its record at the start, and adopts its sources' fence before it is confirmed.
- *Purges.* A disk from before a repair can hold rows whose tombstones the others have purged, so no catch-up can mend it. Every voter has a fence above `repaired_version`,
  because a repair raises the fences a second time. A lower fence is a finding at the start, and needs no witness.

## Where safety and availability conflict

Take three replicas A, B and C. B has lost power, and C does not respond. B cannot tell whether it has lost a write that only B and C acknowledged.

**C failed at about the same time as B, or later.** The tablet takes writes, but no reads, until C returns or the operator gives it up. `status` names C. This narrows the promise that one node down
costs no request: a node that lost power counts as down until it is confirmed. The alternative is K18 itself, and it includes every disk that loses its write cache in a power loss.

**C had been down for longer than a write's timeout when B lost power,** as B's own `positions` file says, and etcd shows that C has not started since. B then catches up from A alone.
A dead node can wait days for its replacement, and RF 3 promises service during that time. The remaining case cannot be told from it:

- Run 1. C dies at time 0. B loses power at time 10, and starts again.
- Run 2. C is paused at time 0. At time 10 it resumes, and A and etcd are cut off from B and C. B coordinates a write, which B and C acknowledge, as they must: running nodes serve with one replica and etcd unreachable.
  C dies, B loses power, B's disk is rolled back to time 10, the network heals, and B starts again.

A, etcd and B's disk are the same in both runs, and C is silent in both. So B serves in both or in neither. Run 2 needs a node that resumes without a start that etcd records, a partition from all witnesses, two crashes and a rollback into that window.

**A clean stop.** Run 1: B stops gracefully, C is dead, and B starts. Run 2: after that stop B starts while A is down and etcd cannot learn of it, or etcd is later rolled back. B and C take a write, and C dies. B's machine restarts with
the image of the first stop. A, etcd and B's disk are again the same, and a graceful restart beside a dead node must serve.

**No other copy.** At RF 1, or with `consistency_floor = 'ONE'`, or if every disk that had a write is rolled back, there is nothing to catch up from. Only a witness can reveal that loss.

**An assumption.** A write that B's old process has acknowledged reaches the other replicas before B has been rolled back, restarted and confirmed, or else its coordinator answers B's start.
The write times out after 5 s, unless the client sets a longer timeout.

## Options

| Option | Verdict |
|---|---|
| Peers confirm from positions on their disks | Misses the last interval, and the node's own coordinator. It stays as a detector, see below |
| An unconfirmed replica refuses reads | After a power loss of all nodes nothing is readable until an hour of data is compared, and never if the disks are full |
| Always catch up, without a witness | A graceful restart or an OOM kill beside a dead node would end all reads of their tablets. A fault 3 s after any restart would fail requests |
| Moves wait for the confirmation | A deadlock: a full disk refuses the catch-up, and only a move relieves it |
| Wait for a missing voter for some time, and then vote | K18 with a delay |
| Mark dead nodes in etcd, and count no acknowledgement of a marked node, as Ceph's maps do | Closes run 2 above, but a node that returns while etcd is down could not complete a quorum. Not built |
| Compare all data, not only unrepaired data | 8.5 hours for a node of the reference cluster, after each power loss |

**The detectors stay.** The plan was to delete the positions in etcd and at the peers, the boot count and the boot ids. The votes no longer depend on them, but three things do: a sole replica that is rolled back must refuse to
start, a clean stop confirms a disk only if no later process has run, and a disk from before a move or merge needs a rebuild and not a catch-up. The machine's page is one more `BootReport` for the existing comparison.

## The cost of a confirmation

The first version compared all unrepaired data, and was not merged. With realistic power losses the fault harness had 185 read timeouts, because a confirmation took 12 to 16 s for 115 MB on each node.

| Option | Verdict |
|---|---|
| Peers' positions confirm at once | Only if every coordinator has kept running, and never for the node's own writes or after a power loss of all nodes |
| Compare what the peers' backlogs say that a third replica lacks | Exact, and excludes the outage. But backlogs are in memory and best-effort, and would have become a basis of safety |
| A durable bound of recent timestamps for each table, written ahead | A backdated write would wait for a second sync, and moves would have to carry the bound |
| **The flush times of the files** | Chosen. They are crash-consistent, travel with moves, splits and merges, and cost the write path nothing |

The `positions` file has the cluster time of its last write, up to which the disk has every acknowledged write. Each voter answers with the lowest timestamp of its memtables and of the files flushed since.
A compaction would mix those with old data, so its output keeps that bound for up to four earlier flush times. An idle tablet then costs one round trip, and a busy one its outage and the peers' memtables.
One backdated write among those widens the comparison to all unrepaired data, as it does for a repair.

The confirmation has its own tasks, and is not throttled. After a restart of all nodes the catch-up still compares all unrepaired data, so it waits up to 3 s for the confirmations, and so does the CQL port.
A backlog of over 10,000 rows goes first, because the catch-up copies files.

**The file in `/dev/shm` stays,** though no longer for speed. Without it, two killed processes of which one restarts would leave a majority that serves no read, since a kill could not be told from a power loss.

Two findings of the review below are closed by the saved records, which say whether the replica was complete, and by a save of the `positions` file before the handoff of an unconfirmed source.
That made the first version's change to the order of a transfer unnecessary.

- Each RPC response stores three words in its shard's own cache line. That was not measured.
- Ten simulated tests read, sealed the batch log or took a backup with a majority that had lost power together with an absent node. That is K18's own run, so they now kill those processes, or start the absent node first.

## Checks

`ReturningNodeTest`, `test_returning_node.py`, and the simulator's fault `roll_back_without_witness`. With the rule switched off, 7 of the 11 scenarios of `ReturningNodeTest` fail, and one of the simulator's seeds 101 to 150 (with the other
permanent losses disabled) violates P2. Only 4 of those seeds reached the fault.

**Wrong guess.** The machine's page was first to outlive a clean stop and to ignore the directory's path. The benchmarks restore copies of a whole cluster with its etcd, and those would have been refused as rolled back.

## Review

This reviewed the first version. A reviewer who had written none of it tried to refute each argument by reading. A, B and C are replicas, and B restarts.

### The safety argument

The quorum arithmetic holds. So does the finding of a missed repair, in the sense that no healthy voter has a low fence: splits, merges, moves, rebuilds, restores and the repairs of both released versions were checked.
The catch-up's shortcut over repaired data, and two hand-overs, do not hold in full. Each case needs a rollback that etcd, the peers and the machine all miss.

| Claim | Counterexample | State |
|---|---|---|
| An image from the middle of a move or rebuild has no repaired data | The files were attached before the memtables were copied, and the source's memtable can hold rows that are repaired on A and C. B was confirmed without them, and no repair compared them again | Fixed: a vote that the saved records lack means a comparison of all data |
| An unconfirmed replica may take part in a repair | The repair compares B, its coordinator is paused, B is rolled back and starts, and the repair fences B again and publishes its version. B's catch-up then skips that data | Fixed by [rollback-during-comparison](rollback-during-comparison.md) |
| A disk from before a repair has a lower fence | A merge keeps the lower `repaired_version`, and a repair of several tablets publishes the lowest of their fences | The same |
| A rebuild counts only confirmed sources | It asks once. At RF 4 and 5 a source can be rolled back between that and the comparison | The same |
| A move passes the state on | The destination's `positions` file can list C as down for another 250 ms. A power loss in that time applies that to the moved replica | Fixed: the file is written before the handoff |

### The indistinguishability arguments

- **C had long been down.** The two runs are the same only while C is silent. The code also went without C when C responded and one claim failed; it now waits for any voter that responds. Run 2 needs less than stated: C may have been cut off
  from B alone, or have restarted while etcd was down, and if all happens within 250 ms no partition is needed. A could report whether it reaches C, which would reveal the first. Not built.
- **A clean stop.** Not refuted. Since nodes start without etcd, run 2 no longer needs a frozen cluster.
- **No other copy.** Not refuted.
- **The assumption about a write's timeout** is no indistinguishability. B could raise the record's version and its sources' fences before it compares, as a rebuild does, and the late write would be refused.
  That costs one change in etcd for each replica, and no confirmation would end while etcd is down. Not built.

### How much of the lost availability is forced

If B loses power and C fails at about that time, the wait is forced. These were not, and are fixed:

| Beside a dead C | Cause | Now |
|---|---|---|
| Reads failed during B's whole catch-up, which has no bound, because no repair runs without C | Only the catch-up knew that C was not needed | B's response names C. A write on C and a responding voter is on that voter if it is confirmed, or was not lost by it if it names C. A responsive C is still awaited |
| A second restart of B, even a graceful one, ended the reads until C was removed | The `positions` file listed no down node while a replica was unconfirmed | It keeps those that every unconfirmed range has |
| So did a move of B's replica | The destination dropped all down nodes | Each range has its own, and a move carries them |
| So did a graceful stop followed by a start without etcd | The start decided once | The registration in etcd confirms the clean stop, and the boot counts of the down nodes |

These are not forced either, and stay:

- C fails long after B, while B is still down. A has then caught up from C, and could tell B so.
- If all peers kept running, they have seen B's responses and hold the backlog of the writes that B coordinated. B could then compare only its outage.
- The witnesses record one flag for each shard or node, so one unconfirmed range makes all replicas unconfirmed at the next start.
- Only shard 0 notes down nodes, and it takes a node that it has not called for 10 minutes for responsive.

### The file in `/dev/shm`

No way was found to make it confirm a stale disk. Another user's file is not read and cannot be replaced, `shm_open` follows no symbolic link, and a FIFO has no size. A missing or full `/dev/shm`, a new container and
logind's `RemoveIPC` all make a crash count as a power loss. The packaged unit does not hide the directory. A clone on the same machine has another path. A process that ran elsewhere in between is revealed only by etcd's boot count and the peers,
as after a clean stop. A node that is killed and never starts again, or takes a new id, leaves one page until the machine restarts.

The file had also weakened the tests on real processes: it revealed every rollback before etcd or a peer could. They now delete it. In the simulator `crash_disk` drops unsynced writes and keeps the machine's memory.
