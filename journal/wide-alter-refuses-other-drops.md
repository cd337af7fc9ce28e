# An ALTER of over 32 columns refuses concurrent drops of other columns (wide-alter-refuses-other-drops)

**Found by** an independent check of [the fix for wide alterations](wide-alteration-is-unguarded.md), which caused it. Three of six concurrent drops of 40 different columns each got `Unavailable`.

**Cause.** A wide statement writes the record of the whole table, and a drop never counts as concurrent with a later statement.

**Open.** No fix was tried; the old bug lost data. `tests/known_bugs/test_refused_statements.py` shows it.

**Replaced** by [order-of-schema-statements](order-of-schema-statements.md), which also has what remains.
