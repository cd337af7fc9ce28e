# Four stale connections to S3 made `backup create` fail

Id: stale-connections-refuse-backup, worsened by [retried-manifest-revives-backup](retried-manifest-revives-backup.md). **Found by** an independent check of that fix.

**How it showed.** A proxy before a healthy store reset each idle connection at its next request, as a NAT does after a failover. `backup create` then failed with "the location cannot be used".

**Cause.** libcurl may not repeat a PUT, and each of the store's four attempts took another stale connection from the pool.

**Fix.** Once a reused connection to S3 ends before its response, the client reuses none of its existing connections (`CURLMOPT_NETWORK_CHANGED`, libcurl 8.16).
Running transfers continue. No additional request is repeated, and etcd has its own pool.

**Test.** `test_backup_deletion.py::test_backup_completes_if_the_connections_of_a_deletion_are_stale`.

**Rejected.** `CURLOPT_FRESH_CONNECT` for the retry alone: the other stale connections would remain for DELETE requests, whose unknown outcome keeps a marker for 20 minutes.

**Cost.** After such a failure, each concurrent transfer needs one new handshake.
