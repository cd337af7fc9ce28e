# N50: one silent HTTP/2 connection stopped all uploads of a node

**Found by** an independent test of backups.

**How it showed.** After the open connections of an HTTPS store went silent, a backup made no progress for 150 s and opened no new connection.

**Cause.** libcurl chose HTTP/2. A timeout ends only the stream, so every retry used the same connection.

**Fix.** All requests use HTTP/1.1, as those to etcd already did. A timeout then closes the connection.

**Test.** `test_an_https_store_is_not_used_through_one_http2_connection` in `tests/integration/test_backup.py`.

**Cost.** One connection for each request in flight.
