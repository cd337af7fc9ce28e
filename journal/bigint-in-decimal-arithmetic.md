# K47: a bigint lost digits in decimal arithmetic

**Found by** a review of the documented differences from Cassandra.

**How it showed.** The `bigint` 9007199254740993 plus the `decimal` 0 was 9007199254740992.

**Cause.** As in Cassandra, the operand was converted through a `double`.

**Fix.** A `bigint` above 2^53 is converted exactly. Smaller ones keep the scale that Cassandra gives them.

**Test.** A case of the arithmetic test in `tests/cql/expression_test.cc`.

**Still open.** The padding of nested tuples and zero-length values. Partition keys of 0.1.0 are stored with that padding, so
omitting it would change their tokens.
