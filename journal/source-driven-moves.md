# How a move is driven, and how a shard follows the records

The protocol (the source forwards, holds requests for a handoff and commits by compare-and-swap) was fixed and
model-checked before the code: `models/handoff.pml`. These are the decisions that the model leaves open. They were
made by reasoning about interleavings and checked in the simulator. No alternative was built and timed.

## One task for each replica, with the move inside it

Creation, split, move and cleanup of one replica race in most known failures (R1, R2, R7, R8). The first sketch ran
a move as a task of its own beside the reconciler, which then needed a rule for each pair of actions. Running the
move inside the replica's one task removes the pairs: nothing splits or removes a replica while it is a source. The
move subscribes to the view itself, so an abort or a drop still cancels it at once. The cost is that a source does
not begin a split that is decided during its move. It would only be cancelled, and the destination does it.

The destination begins the split after the commit, not on arrival. An empty replica is split-ready at once, and a
ready replica refuses a file that spans the midpoint (R8).

## No flush

The design had the source flush and then stream files only. That makes a move wait for a flush, and need free
space on the one node that has none. The memtables are sent as mutations instead, through the call that carries
forwards.

One memtable row can merge many writes, so the destination at first split a mutation that exceeded its log's largest
record by row and cell. That code was removed: a record may take three quarters of the log, so such a row forces a
flush at the source first. Only a destination with a much smaller log can refuse it, until that flush.

## Forwards wait for a full batch, one call at a time

The source has acknowledged the write, so nothing waits for its forward until the handoff. Sending each at once
would cost the destination a call and a log sync for each write. With one call in flight, no call is outstanding
when the handoff begins: it takes one round trip to the destination and one to etcd, and no sequence numbers.

## etcd is read before the handoff

A commit request that times out holds the replica's requests until etcd is back, which puts etcd on the data path.
A linearizable read just before the handoff narrows that to outages that start within those milliseconds, and
usually spares the commit a conflict. A request that etcd refused was not applied, so the source serves again.

## Admission reads the view

The alternative was a state for each replica, updated by a listener. It would save a map lookup for each check, but
has to be right at boot, in the middle of `finish_split` and between a commit and its cleanup. Admission instead
derives its answer from the record, the storage and the table of outgoing moves each time.

## A view can know half of a split

A peer's redirect delivers one child, and the stale parent stays the newest record for the other half. Two rules
that looked right were wrong:

- "The move is decided when the record at the range's first token no longer has it." A source that is cut off from
  etcd would then leave the handoff and serve the other half, stale, under the parent's record. The move is decided
  only when that holds for every token (`Handoff.GoesOnForTheHalfWhoseOutcomeIsUnknown`).
- "The children of a split take the version of the child record that was seen." The siblings' versions diverge, so
  a record that drops the other child need not be newer, and that child would never be cleaned up. They take the
  parent's stored version plus one (`Split.IsFinishedAtBootAfterTheChildrenHaveChanged`).

## Which replica may start empty

A listed replica that is missing locally is either new or lost, and a record's version cannot tell which: a node
that was down at the table's creation finds records that have changed since. `ReplicaLocation::is_initial` says
so, and a move or split clears it. Clearing it in etcd before the first request would also detect the loss of a
replica that has never moved or split, but costs one contended compare-and-swap for each replica of a new table. So
two cases remain open, both with a restart: such a replica is lost from the manifest, or etcd is restored to a
record from before its move. Both need the node's disk and etcd to be recognised as rolled back.

## One run on real processes

Three nodes of two shards on one busy 32-core machine, with `tabletdb bench --rate 40000 --payload-fraction 0.4`,
and a fourth node added after 30 s. A single run, so only the orders of magnitude count.

| | |
|---|---|
| Moves | 26, of 367 MB in all, within 1.1 s; none aborted |
| Handoff | median 2.4 ms, longest 8.8 ms |
| Longest wait for cancelled work | 1.7 ms |
| Write p99 in one-second windows | 5 ms just before; 17 and 9 ms during the moves |
| `Admission::evaluate` and its lookups, before the moves | under 1% of a node's samples in `perf` |

## What the tests detect

Twelve single-rule mutants were run; three are kept in `tests/mutants`. Two survived at first. One showed that the
splitting of mutations was never reached. The other showed that the half-split test accepted a replica that had been
removed as well as one that was held. The random schedules passed with 600 seeds each, with and without faults.
