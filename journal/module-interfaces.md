# Interfaces first, and where they differ from the starting design

**Problem.** Nine modules had to be written side by side, and all of them must run in a seeded simulator. So the
headers came first, and four decisions were needed before any measurement was possible. None of the rejected options
below was built; the reasons are arguments, not numbers.

| Decision | Rejected | Why |
|---|---|---|
| A reflection codec (`base/codec.h`, Boost.PFR) for messages, records and manifests | protobuf | Every record would exist twice, as a message and as a C++ value, with conversions in between. Tablet records are compared byte for byte in etcd transactions, and protobuf does not promise a canonical encoding. The price: no field tags, so each change to a struct is a format version |
| One `Partition` type for mutations, stored chunks and read results, with byte-comparable clustering keys | A schema-aware fragment stream, as in ScyllaDB | Storage, moves and backup need no schema, so a schema change cannot race with them. The price: `1.0` and `1.00` as decimal keys read back in one form |
| The children of a split keep the parent's incarnation id | New ids, with an ancestor map in the manifest | Log replay routes by (incarnation, token) with no map, and a request that names the parent is valid for a child as it is |
| A move sends the memtables as mutations | Flush, then stream files only | A move then waits for no flush and needs no free space at the source, which is the node that has none |

Two directories were added to the design's list: `base` (errors, bytes, codec), because `runtime` and `model` both need
it and may not use each other, and `simulation`. `balancer` and `backup` also use `rpc`, to poll loads and to capture
replicas, and `backup` uses `replica`, so that a capture passes the same admission check as a read.

The admin server parses HTTP with Beast but does its I/O through `Transport`, so it needs no thread of its own.
