# A read counted the response of an ended process (CR2, the reads)

**Found by** an independent check of the [rule for writes](acknowledgement-of-ended-process.md), by reading, for the acknowledgements of read repairs. A test showed it for plain responses too.
Replica B answers with an unacknowledged write, loses it, restarts and is confirmed. Only then does C get that write and answer. The read returns it, and the next read, of A and B, does not.

**Cause.** Only writes and Paxos votes expired.

| Option | Verdict |
|---|---|
| Repeat every round of over 5 s | A slow read would never succeed, whatever its timeout |
| Accept the third quorum, as writes do | Each round can return other data, so the earlier rounds prove nothing about it |
| Read the replica's confirmation again | A restarted replica that is already confirmed looks like the old one |
| **Ask each counted shard for its uptime** | Chosen. If its process has outlasted the round, a later loss is compared with replicas that have the data |

**Fix.** `coordinator/response_age.h`, for reads with their repairs, and for scans on the replicas. A round whose replica has announced a start is repeated. One of over 5 s first asks for the uptimes, which needs format version 5.

**Tests:** `ReturningNodeTest.TheResponseOfAnEndedProcessCompletesNoRead` and `AReadWithALongTimeoutSucceedsIfEveryCallIsSlow`. The scans have no test of their own.

**Cost.** Two comparisons of times for each response. A round of over 5 s takes one more round trip.
