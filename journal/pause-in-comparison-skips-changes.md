# A pause during the comparison of the mirror hides a restore of etcd

**Found by** an independent test of the fixes for restores of etcd. Open; no fix was tried. It is not a regression.

**Symptom.** A node was paused for 4 s, ran for 0.2 s, and was paused again. etcd was restored from an image, a table was created, and etcd passed its old revision.
The node never learned of the table during the test, nothing froze, and with another node down 50 of 50 writes failed.

**Cause.** `list_recovery_keys` clears `poll_deadline_`, and `compare_mirror` does not set it before it waits for a heartbeat. So the pause does not count
as an outage, and the watch resumes past reused revisions.

**Possible fix.** Set the deadline to `max_poll_gap` from now instead of clearing it, and check that a slow listing then causes no endless comparisons.

**Test.** In `tests/known_bugs/test_restore_check_limits.py`, as an expected failure: `test_pause_during_the_mirror_comparison_causes_another_comparison`.
Its restore loses a keyspace, so that a missing freeze shows the missed restore.
