# A verification waited for a node without access to the store

Id: verify-waits-for-third-node, a regression of [one-faulty-link-marks-intact-object](one-faulty-link-marks-intact-object.md). **Found by** an independent check of that fix.

**How it showed.** One object was unreadable for all nodes, and one of three nodes got HTTP 403 for every request. `backup verify` had no result after 100 s.

**Cause.** Three nodes had to report a failed read. A node that cannot read the manifest fails the whole call instead, but counted as one of them.

**Fix.** A node whose last three calls have failed is not required. Two nodes always are, if two respond, so one faulty link still marks nothing.
Every node still gets its turn to read the object.

**Test.** `backup_test ReusedObject.FailsAVerificationIfItStaysUnreadableAndOneNodeHasNoAccess`. `IsKeptIfTheOnlyNodeWithAccessCannotReadIt` checks the lower bound.

**Not covered.** If only one of several responding nodes has access, the job waits: its failures cannot tell a damaged object from a faulty link.
