# The fix of K38 broke the prepared statements of running applications

**Found by** an independent check of the fixes to requests.

**How it showed.** After the upgrade from 0.1.0, 50 of 50 executions by a client that had kept running got `Invalid`.

**Cause.** Every id had changed, and most drivers keep the old one.

**Fix.** `CREATE TABLE` now marks a table. Statements whose variables belong to no marked table keep the ids of 0.1.0. That is
safe, because the variables of such a table get incompatible types when it is created again, which marks it.

**Test.** `test_stored_table_keeps_its_prepared_ids_until_it_is_created_again`.

**Cost.** See [recreated-table-changed-prepared-ids](recreated-table-changed-prepared-ids.md).
