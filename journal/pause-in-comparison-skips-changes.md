# A pause during the comparison of the mirror hides a restore of etcd

**Found by** an independent test of the fixes for restores of etcd. It is not a regression.

**Symptom.** A node was paused for 4 s, ran for 0.2 s, and was paused again. etcd was restored from an image, a table was created, and etcd passed its old revision.
The node never learned of the table during the test, nothing froze, and with another node down 50 of 50 writes failed.

**Cause.** `list_recovery_keys` clears `poll_deadline_`, and `compare_mirror` does not set it before it waits for a heartbeat. So the pause does not count
as an outage, and the watch resumes past reused revisions.

**Fix.** The gap was measured from the end of one poll to the next, so a pause inside a comparison went unnoticed. A timer of its own now notices a pause at any point, and the next poll compares again.
`MetadataRecoveryTest.PauseDuringAComparisonCausesAnother` shows it. A chain of heartbeats would need no timer, but misses a restore to within the last heartbeat, and a paused single node writes none.
