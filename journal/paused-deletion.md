# K16: a paused deletion could remove a file of a later backup

**Found by** the design review in [backup-deletion.md](backup-deletion.md).

**How it showed.** Only by reasoning: a process that stops for over 9 minutes between its deadline check and its request deletes a file that a later backup has uploaded again.

**Cause.** The marker expired after 10 minutes, whether or not its writer could still act.

**Fix.** A marker does not expire while a node of the cluster is unresponsive, nor for a minute afterwards.

**Test.** `backup_test BackupMaintenance.TheMarkerOfAPausedLeaderDoesNotExpire`.

**Cost.** If a node dies during a deletion, a backup that needs a marked file waits until the node returns or is removed.

**Still open.** A paused process of another cluster or of a removed node; a call that a hung mount delays that long; and a paused former leader that writes the manifest of a deleted backup. Only the store can fence these. A directory could, if a deletion renamed files into a directory that the expiry removes; S3 could reject a request whose signature dates from the deadline check. Neither was built. `backup verify` finds the damage.
