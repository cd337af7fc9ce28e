# N30: ALTER TYPE during a scan aborted the nodes

**Found by** an independent test of schema changes.

**How it showed.** `ALTER TYPE ADD` and one write during filtering scans aborted 3 of 3 nodes.

**Cause.** The scan kept the old type, and its comparison read the surplus field as the type of the first one. That threw
`std::out_of_range`, and only `CqlException` was caught.

**Fix.** A scan checks the schema before it evaluates each result, and restarts if a type has changed. A surplus field compares as
a blob, for a replica that has the value before it has the schema. Any other exception in the evaluation gives a `ServerError`.

**Test.** `RunningScan.ComparesAValueThatHasANewField`, `SchemaVersion.*`.
