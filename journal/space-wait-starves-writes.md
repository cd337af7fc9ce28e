# New writes starved those that waited for disk space

**Found by** `test_overwrites_at_90_percent_are_never_refused` in CI, under AddressSanitizer on a busy machine. Two of 4,194 overwrites failed after 4.5 s, while the others went on.

**Cause.** Freed space goes to the next write that arrives. A write that had waited retried every 100 ms, a new one after 10 ms, and a client whose write succeeded sent its next one at once.

**Fix.** On each shard, the four writes that have waited longest retry every 5 to 20 ms. While any such write waits, one that succeeds after a refusal is acknowledged 20 ms later.

**Test.** With that sanitizer and two cores, the test above failed in 7 of 7 runs without the fix, and passed 5 of 5 with it. It still failed 4 of 4 when other tests shared those two cores. `FullDiskWriteTest.NewWritesDoNotStarveAWriteThatWaitsForSpace` still fails with only the faster retries.

**Cost.** Those 20 ms, and up to about 400 more retries a second for each shard, only while a quorum of disks is full. The order is by deadline, so a write with a long `USING TIMEOUT` is favoured later. It is not strict, and holds only within a shard.
