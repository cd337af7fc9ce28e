# The simulator took a returned file for an undeleted one

**Found by** the simulator: seed 987 on `f53864a` reported two files that existed 2 s after their cleanup.

**Cause.** The check was wrong. The balancer moved the tablet back 130 ms after the cleanup, and a moved file keeps its id. The check looked at the disk only once, after 2 s.

**Fix.** It looks at every poll, and a file passes once it has been absent. The limit is unchanged. Seed 987 passes with the same 13 checks.
