# ALTER TYPE ADD failed the prepared statements that bind the type

**Found by** an independent check of [recreated-type-kept-prepared-id](recreated-type-kept-prepared-id.md), which caused it (alter-type-add-breaks-prepared).

**Symptom.** A type gained a field, and was dropped and created without it. A client then prepared an `INSERT`. After the type gained another field, 20 of 20 executions failed.

**Cause.** That client has the same id as one that knows the dropped field, so the addition must change the id.

**Fix.** The values tell the two apart. The id of a retired lineage is accepted if the bound values have only the leading fields that this lineage shares with the current type.

**Option that lost.** A new signature for the shorter type. It would fail every client that keeps its statements while a keyspace is reset and its migrations run again.

**Test.** `cql_test PreparedId/RecreatedType.AcceptsTheFormerIdWithoutTheContradictedField`.

**Cost.** Each execution with the former id analyzes the text again.

**Not covered.** A node that lacks the text answers `Unprepared`, and most drivers fail that request because `PREPARE` returns the new id. Later requests succeed there.
At most 64 combinations of lineages are tried, of one keyspace at a time.
