# S3 transfers and etcd shared one thread (L21)

**Found by** reading the code. It has not been seen on a real cluster.

**Cause.** libcurl hashes and encrypts the bodies of all shards' uploads on one thread. The leader's heartbeat and the commits of moves waited behind that work.

**Fix.** S3 has a second client with its own thread.

**Test.** `runtime_test HttpClientTest.BlockedThreadOfTheBulkClientDelaysNoOtherRequest`. It covers the two clients, not which of them the server gives to S3.
