# system.size_estimates was empty (K45)

Connectors size their scans from it. Some extrapolate from one node by the fraction of the ring that its rows cover, and some add up all nodes.

**Ranges.** Each tablet is divided equally among its voters, and a node lists only its parts. Both kinds of connector then get the right total, and every node with a replica has rows.
Listing the whole ring at each node would multiply a sum by the node count. Listing only the tablets whose first replica is local would leave most nodes without a row for a small table.

**Partitions.** Files record their rows, but not their partitions, and a partition is in many files. Tokens are hashes, so the density of the first 512 partitions of the ring is that of all, with a standard error of 4%.
The sample uses ordinary reads and skips the rest of a wide partition. It needs no change of the file format, sees unflushed data, and is exact for a small table.

**Bytes** are the live bytes of the local replicas, from the call that the balancer uses. They are compressed, whereas Cassandra's are not, so a connector makes fewer splits than it would there.

**Cost.** Nothing runs in the background. A query takes one call to each local shard, and for each selected table with data about 8 reads, or up to 512 for wide partitions. A sample ends after 1 s.

**Test.** `cql_test SizeEstimates.*`.
