# N23: USE split a running batch between two keyspaces

**Found by** an independent test of batches and write errors.

**How it showed.** 12 of 20 batches of 2,000 statements were written partly to the keyspace of a later `USE` on the same
connection.

**Cause.** A batch yields between its statements, and read the keyspace of the connection for each. So did every request that was
analyzed again after a schema change.

**Fix.** A request copies the keyspace when it arrives. For the same reason two statements of a batch could see different records
of one table; the batch is then analyzed again, before anything is written.

**Test.** `Server.UseDoesNotRedirectARunningBatch`.
