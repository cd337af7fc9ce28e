# Importing lists with idempotent writes

## Problem

After [two](import-of-lists.md) [rounds](import-skips-list.md) of fixes, `copy_from_cassandra.py` still doubled a list after a restart, doubled or lost appends with `--whole-collections`, and let elements outlive their
replacement if timestamps were version numbers. All had one of two causes. A list write is not idempotent, so the tool changed timestamps to delete its own attempts. And it took an element for in flight only if its timestamp was near the clock.

## Design

**The server has an idempotent list write.** `l[list_position(key)] = v` sets the element at a position that the client chooses, between all prepended and all appended elements. Each element keeps its own timestamp and TTL.
A retry, or a late write of an earlier run, writes the same cells. A replacement deletes them as it does on the source.

**Waiting replaces the clock.** The tool reads the source, waits `--write-delay`, and reads the target. Whatever the target then lacks will never arrive. If the target has elements, it waits again and reads the source once more.

- With element timestamps, it copies the missing elements. If an equal element with the same timestamp was appended meanwhile, it starts again.
- Without them, it needs the length k of the start that no application has sent. The rest of the first read is in the target, and the target is in the rest of the second read. The true k satisfies both, so a k that alone does is right.
  With none or several it starts again, and after three attempts it names the row.
- If only Cassandra got an append after one that both got, the earlier elements are deleted and written again 1 µs later, in one batch. That is still no later than the append, so no replacement misses them.

Waiting lists stay in a queue while the scan goes on, also across ranges, so a whole run takes about two delays longer. A range is recorded only when its lists are done.

| Option that lost | Why |
|---|---|
| Count runs in the state file | Timestamps drift further from the source's, and the file can be lost |
| Copy at once, and remove doubles in a second pass | It reads the table twice, and cannot tell a double from a second equal append |
| Wait only for recent timestamps | Event times and version numbers look old |

## The row marker

`INSERT INTO t (k, v)` and `UPDATE t SET v` with one timestamp and TTL leave sources that answer every CQL read alike: `WRITETIME` and `TTL` refuse key columns. After `DELETE v` the first has a row and the second has none.
So no tool that only reads can copy both. It assumes `INSERT`, which never loses a row, unless `--written-by update` is given.

The option was mandatory at first. That broke the last release's documented command, and made no table with both kinds of rows correct, so the review gave it a default.
The review found no bad input that `list_position` accepts: null, empty, unset and long keys, other types and other argument counts get `Invalid`, and no reader of a list assumes the length of a cell's path.

**Cost.** A list takes one statement for each element, in one batch.

**Not covered.** Prepends and edits of single elements during the copy, as before.

## A restart with a pending write

A late write of an earlier run still doubled elements if the list had lost a leading element between the runs, because the second run then chose other positions. No position that depends only on the list can be stable:
`[p, a]` with timestamps 10 and 5 can grow from `[p]` by an append and shrink to `[a]` by expiry, and so can `[a, p]` from `[a]` to `[p]`. The two need opposite orders of the same two positions.

| Option | Verdict |
|---|---|
| Read the target at `ALL` | It finds a write on one replica, but not one that the network delays, and stops the copy while a node is down |
| Store the positions of every copied list | The state grows with the table |
| **Store each batch of list writes until it is acknowledged, and send the stored ones first after a restart** | Chosen. The second run then sees the target as if the first had ended that batch, which it already handled. It costs one synced file for each page that has lists |

The stored TTLs are reduced by the age of the file. With `--whole-collections`, a list that has lost its first element stops the copy with an error that names the row, as it does without a restart.

**Tests.** `tests/integration/test_copy_tool.py`.
