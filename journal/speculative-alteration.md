# A late copy of ALTER TABLE DROP dropped the column that was added again

**Found by** an independent check of [speculative-drop](speculative-drop.md) (late-statement-passes-guard).

**Symptom.** A speculative copy of `DROP IF EXISTS v` arrived 0.14 s late, after `ADD v`, and 50 of 50 new values were lost.

**Cause.** Alterations within 1 s count as concurrent, and only statements on whole objects were checked for copies.

**Fix.** A statement whose timestamp has already committed is never concurrent with a later one, for any column, option or right. Neither is the drop of a column.

**Test.** `cql_test AbandonedStatement.SpeculativeCopyDoesNotUndoTheNextStatement`.

**Cost.** A column's drop that loses a race against a later addition gets `Unavailable`.
