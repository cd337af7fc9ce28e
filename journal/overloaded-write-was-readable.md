# K37, K112: a write that got Overloaded was readable

**Found by** the black-box fault test, and again by an independent test of write errors.

**How it showed.** With two of three disks full, `QUORUM` reads returned 3 of 34 writes that had got `Overloaded`.

**Cause.** Only a write that is not idempotent became a `WriteTimeout` when a replica with space had taken it.

**Fix.** Every refusal, `Invalid` included, becomes a `WriteTimeout` with the same message if a replica may have the write. The
fault checker now counts `Overloaded` as "nothing was written". So its rule for a retry that restarts a TTL (K112) is needed only
after an attempt with an unknown outcome.

**Test.** `NonIdempotentWrite.IsOverloadedOnlyIfNoReplicaHasIt`, which used to assert the bug.

**Cost.** While only some disks are full, or a replica takes over 100 ms longer than the others to refuse, clients see
`WriteTimeout`, which drivers do not retry by default.
