# The import took an append for its own earlier copy

Id: import-skips-list. **Found by** an independent test of clients and connectors.

**Symptom.** An application updated a column and, 1 to 8 µs later, appended to a list of that row. The Node.js driver gives such timestamps to calls in one millisecond.
With `--whole-collections`, the tool then reported success, but left `[3]` where the source had `[1, 2, 3]`.

**Cause.** The tool's [attempts](import-of-lists.md) have those eight timestamps, and it took every element with one of them for its own. The same assumption had two more effects, also without
that option: an append at the next version number that only the target had kept the list from being copied, and a repeated write deleted such an append.

**Fix.** An earlier copy must also have the source's values. A repeated write includes the target's elements that its deletion covers.

An independent check found a regression (import-rerun-doubles-list): a second run took its copy `[1, 2]` for the end of `[1, 2, 1]`, because it compared unordered counts.
The elements of the target's first write must now also be in that order in the source. `test_earlier_copy_is_not_taken_for_appends_of_its_values_in_another_order` shows it.

Rejected: giving the copy the source's own timestamp (`ffcd166`, reverted). It then cannot delete the elements of an `INSERT` in flight with that timestamp, and doubles the list.

**Tests.** In `test_copy_tool.py`, the two `*_is_not_taken_for_a_copy` and `test_repeated_write_keeps_appends_with_adjacent_timestamps`.

**Cost.** With `--whole-collections`, a second run no longer recognizes its copy if the source's list also ends with those values, as when `[1]` gets an append of 1 that is still in flight.
It then doubles that append, as a first run does with any append in flight (import-races-whole-lists). No read can tell this state from an append of 1 that both clusters have.

**Still open.** With version numbers as timestamps, an append that only the target has still passes for a copy if it repeats a value that the target lacks.

**Replaced** by [idempotent-list-import](idempotent-list-import.md), which also has what remains.
