# A read decides expiry for the whole period of its round

**Problem.** [The earlier fix](delayed-read-expires-refreshed-row.md) repeated a round once, and only if it had taken a second. Two delays, a shorter one, or one in a snapshot still missed a renewed row.

**Decision.** The replicas take their state between the lower bound of the cluster time before a round and the upper bound after it. If no data of the result expires in that period, every time in it gives the same answer.
Otherwise the coordinator waits for the end of the period and reads again, however often. Almost all rounds lie within one second, and skip the check. A snapshot has the period of its first round, and is taken again.

Repeating alone would never end if rounds take a second and something expires every second, as in a time series. So a repetition that shows the affected partitions unchanged confirms the previous result:
nothing was renewed, and it holds at the end of its period.

| Option | Why it lost |
|---|---|
| Evaluate at the start of the round | A replica can drop or purge a value that expires during the round. A row would then have some of its cells, or an older value |
| Let compaction keep expired values for a request timeout | It delays the release of space, and a pause has no bound |

**Cost.** A round that crosses a second is decoded once more. If every round takes over a second (with the uncertainty of the clock), and a partition both expires all the time and changes or needs a snapshot, the read gets `ReadTimeout`.

**Tests.** `DelayedRead`. `FindsARefreshedRowAfterTwoPauses` and `FindsARowThatIsRefreshedInItsLastSecond` failed before.
