# A delayed read missed a row that never expired

**Found by** an independent test of the core. A client renewed a row with a TTL of 3 s ten times a second. When the coordinator of a read paused for 4 s, 999 of 39,327 reads returned no row.

**Cause.** The read time is taken after the replicas have answered, so their state from before the pause was filtered with the time after it. The read before an edit of a list element did the same.

**Fix.** A round of reads is repeated if it took at least a second and some of its data expired meanwhile.

**Rejected.** Taking the time before the round: a replica can purge an expired value during the round, and an older value on another replica would then look live. Repeating without a limit: a slow scan of data that expires all the time would never end.

**Test.** `DelayedRead.FindsARefreshedRow` and `FindsAnElementOfARefreshedList` failed without the fix. The script now finds the row in all 54,085 reads.

**Cost.** Such a round is read twice, which can double the time of a scan that is already slow. A list edit repeats its read within the same timeout.

**Still open.** The repetition is not checked, nor is a round of under a second, nor one in a snapshot of a large partition after its first round or its loss. An independent check showed the second case with a TTL of 2 s and a pause of 0.85 s. `DelayedRead.DISABLED_FindsARefreshedRowAfterTwoPauses` shows the first case.

**Later.** [read-period.md](read-period.md) replaces this.
