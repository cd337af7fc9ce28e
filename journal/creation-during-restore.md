# CREATE TABLE IF NOT EXISTS succeeded for a table that was being restored (L7)

**Found by** an independent test, once; reproduced in the simulator.

**Symptom.** The statement succeeded, and the next `INSERT` said that the table does not exist.

**Cause.** A restore reserves the name of a table that no client sees, and the statement took `already_exists` for success.

**Fix.** It fails with `Unavailable` unless a serving table has the name.

**Test.** `cql_test Server.ConditionalCreationFailsUntilARestoredTableServes`.
