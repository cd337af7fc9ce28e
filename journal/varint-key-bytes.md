# K46: a varint key lost its redundant bytes

**Found by** the differential test against Cassandra, with seed 412.

**Symptom.** A clustering `varint` that was bound as `0xff80` was read back as `0x80`.

**Cause.** Values that compare equal have one clustering key, from which the value was decoded.

**Fix.** A write with such a varint, at any depth, stores the clustering values in the cell that keeps a decimal's scale. Other writes do not, so they
cost no space, and a row that is written in both forms keeps the redundant one.

**Test.** `cql_test Server.VarintKeyKeepsItsRedundantBytes`.

**Not changed.** That seed's two other statements have an invalid constant and select nothing. They get an error, where Cassandra does not
evaluate the constant. That is no wrong value, and the CQL reference lists both.
