# TLS buffers could take most of a shard's memory (K87)

**Found by** a review of the manual. 1,000 TLS clients that had each sent and received 100 KB grew a node by 131 MiB, and a shard accepts 2,048.

**Cause.** Each connection kept two buffers of 65 KiB, and OpenSSL's two of 17 KiB.

**Fix.** After the first 128 clients of a shard, a connection gets 17 and 8 KiB, and OpenSSL frees its own while they are empty. The same clients take 55 MiB.

**Cost.** Those connections need four to eight times the system calls for large frames. That was not timed.

**What remains.** No share of `--shard-memory` covers the rest, and the limits of requests do not shrink below those of 512 MiB.

**Test.** `tests/integration/test_tls_memory.py`.
