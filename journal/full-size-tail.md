# The tail of the full-size scale-out

**Questions that one machine cannot answer.** Is the [tail of 80 machines](proof-on-positions.md) gone, where some machines lose half of their CPU time, and a backup has 820,000 files? What is the highest write rate at which the scale-out
fails no request, when each client has a connection to every shard? Both depend on the number of machines: the slowest of 80, the leader's work for all of them, and the packets of 360 shards. So the cluster has the size of the earlier run.
