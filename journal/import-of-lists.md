# The import lost or doubled list elements

Ids: import-deletes-list-appends, import-doubles-list-appends, import-retry-doubles-lists. All three come from how `copy_from_cassandra.py` wrote a list, so one change fixes them.

**Found by** an independent test of clients and connectors, with a real Cassandra 5.0.

| Symptom | Cause | Fix |
|---|---|---|
| 14 of 12,120 appends that both clusters had acknowledged were missing | The tool deleted the target's list up to the newest element that it had read. An older append had reached tabletdb, but not yet Cassandra | It reads the target, and replaces only up to the last element that the target lacks. It waits for a missing element that is younger than 20 s, and keeps such an element that only the target has |
| With `--whole-collections`, `[1, 2, 3]` became `[1, 2, 3, 3]` | The copy contained appends that the target already had | It leaves out that suffix, and stops with an error if the two lists end differently |
| After a paused node resumed, 100 of 10,000 lists were doubled | A write that had timed out took effect after its repetition | Each attempt is 1 µs newer, and deletes the earlier ones in the same mutation |

Rejected: deriving list positions from `USING TIMESTAMP` in the server, which would merge two equal prepends that Cassandra keeps apart. Also rejected: leaving out all elements
newer than the tool's start, which loses those of a client whose clock is ahead.

An independent check of this change found two regressions. The wait lasted the whole 20 s for elements that an application had just replaced, so 40 rows took 86 s instead of 8;
the tool now reads such a list from the source again. And with `--whole-collections`, an append that only Cassandra got stopped every run.
Copying that list whole undid a concurrent replacement, as a second check showed. So the tool still stops, but now names the row, which the user can write to both clusters.

**Tests.** Each test of `tests/integration/test_copy_tool.py` fails without its part of the change.

**Cost.** A copy that starts within 20 s of the last write to only Cassandra waits for the rest of that time. The tool now reads each target list's values, and not only its timestamps.

**Still open.**

- import-races-whole-lists: with `--whole-collections`, an append that has reached only one cluster can be doubled or lost. Cassandra 4 does not reveal element timestamps, so such an append looks like an old element.
  Untried: reading both lists again after 20 s.
- A write of an interrupted *earlier run* that takes effect during the next run still doubles a list, because each run counts its attempts from 1. Untried: counting runs in the state file.
- import-keeps-emptied-rows: every copied row gets a row marker, so a row that only `UPDATE` wrote stays after its last value is deleted. CQL does not reveal the marker, and leaving it out
  would instead lose rows that `INSERT` wrote. No automatic fix is possible; only the user knows how a table is written.

**Replaced** by [idempotent-list-import](idempotent-list-import.md), which also has what remains.
