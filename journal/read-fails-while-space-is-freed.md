# A read failed while a full disk was being freed (part of K75)

**Found by** the simulator's check of space progress, in one seed of one build. One replica was down, and the table that had filled the disks had just expired. A scan's read repairs filled
another replica up to the limit for them, and the scan got `Overloaded`.

**Cause.** A read gave up at the first round in which no quorum could store its result.

**Fix.** It repeats that round for up to 1.5 s, or half of its timeout. The failing build was not tested with this change, because each change shifts the schedules.

**Still open.** If the disk stays full while the other replica is down, the read fails. Answering would let a later read contradict it.

**Test.** `FullDiskReadTest.WaitsBrieflyForSpaceThatIsBeingFreed`.
