# A test expected a timeout for a write that may be acknowledged

**Found by** CI, after changes of timing: two cases of `InterruptedWrite.IsNeitherRepeatedNorRefusedAfterItWasRead` got a success beside `DROP TABLE`.

**Cause.** The test's coordinator was the leader. The leader's periodic pass can complete a drop itself, and the shard then has the proof that its write preceded the drop, so it rightly acknowledges it. The first guess, responses that outlived the reset of their connection, was wrong.

**Fix.** The write goes through another node, with the same faults and assertions.
