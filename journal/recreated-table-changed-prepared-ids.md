# An identical copy of a table from 0.1.0 broke its prepared statements

**Found by** an independent check of [upgrade-changed-prepared-ids](upgrade-changed-prepared-ids.md) (recreated-table-invalidates-prepared).

**Symptom.** After such a table was dropped and created with the same definition, its statements got `Invalid`.

**Cause.** Every new table got typed ids, because nothing was known of its predecessor's columns.

**Fix.** The drop marker of a table without typed ids keeps a digest of its columns. A new table with that digest keeps the old ids.

**Test.** `test_stored_table_keeps_its_prepared_ids_until_it_is_created_again`.

**Cost.** 27 bytes in those markers. A table that ever dropped a column still gets new ids, since the copy could add that column with another type.
