# Two local clusters drew the same addresses

**Found by** CI. `cluster up` failed with "another etcd is running", because the cluster of another test had the prefix `127.127.136.` too.

**Cause.** The prefix was one of 65,024, at random and without a check. A CI run starts hundreds of clusters, each beside about ten others, so such a collision is not rare.

**Fix.** `cluster up` draws again if a TCP socket has a local address with that prefix. Closed connections count for a minute, which covers a cluster that is restarting. One that has been stopped for longer can still lose its prefix, and is then refused with that error.

**Test.** `test_new_cluster_avoids_address_prefixes_in_use` occupies all but 256 prefixes. It failed without the fix.

**Cost.** One read of `/proc/net/tcp` for each new cluster.
