# One node's faulty link made a verification mark an intact object

Id: one-faulty-link-marks-intact-object. **Found by** an independent test of backups.

**How it showed.** One of three nodes lost its connection during every download. After 30 s, `backup verify` reported an intact object as corrupt, and marked it.

**Cause.** Every retry gave the failed file to the first node, and the timeout of an unreadable object ignored which node had failed.

**Fix.** Each retry starts with the next node. An object counts as unreadable only once three nodes, or all that respond, have failed to read it.

**Test.** `test_backup.py::test_a_verification_reads_through_other_nodes_if_one_has_a_faulty_link`.

**Cost.** If an object is unreadable, and too few nodes can even read the manifest, the job waits for them.
