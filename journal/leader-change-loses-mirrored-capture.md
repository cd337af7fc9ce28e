# A change of the leader failed a backup after mirrors (SP1)

**Found by** an independent test of [mirrors](backup-mirrors.md), with two slow sources for one tablet, overwrites, and a restart of the leader near the end of the backup.

**Cause.** The driver replaced a released capture by the spare one, which was released too, and stored that list. The first capture, whose distinct files the mirrors had, was then only in its memory. A new leader could not derive it.

**Fix.** A lost capture takes the place of the spare one in the stored list. A leader promotes no capture that it has itself found lost, so a new one needs at most one more round.

**Rejected.** Deriving before a spare is tried would save a round, but the base can be an unverified spare too, so the list must keep the capture anyway.

**Test.** `CaptureMirrors.SurviveAChangeOfTheLeaderDuringTheReplacement` in `backup_test`.
