# etcd through its JSON gateway

The gateway needs only the HTTP client that backups need anyway, and no gRPC. These points were checked against etcd 3.4.16, and
the tests keep them checked.

- The gateway refuses to return a message above 4 MiB (etcd issues 11327 and 14997; lifted by pull request 13100). A listing
  shrinks its page when that happens. A watch asks for fragments, and joins them so that a transaction is never delivered in part.
- A comparison of values is false for a missing key, so absence is compared as creation revision 0.
- A member without a leader keeps a watch open and silent. The `hasleader` header makes it end the watch and refuse requests.
- A paused member or a half-open connection is also silent. Progress notifications come every 10 minutes by default, and a probe on
  a second connection says nothing about the first. So the cluster leader's heartbeat key is inside the watched prefix, and a
  watch that hears nothing for 2 seconds reconnects to the next member. The heartbeat also keeps every watch ahead of history
  compaction, so a reconnection does not make 1,000 nodes list all records.
- libcurl resends a request when a reused connection dies before the response. For a transaction that turns "applied" into
  `conflict` or `unavailable`, on which the source of a move resumes serving. The HTTP client therefore sends a POST at most once,
  and the store fails a write over to another member only when it certainly was not applied.

Leases would be the usual way to elect a leader. A heartbeat by compare-and-swap needs no further operation in the store or its
simulation, and is enough because nothing depends on there being only one leader.
