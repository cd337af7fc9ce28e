# `replaces` accepted a disk that was too small

**Found by** a review of node replacement.

**Symptom.** The dead node was removed for good, although its replicas had nowhere to go.

**Cause.** The start checked for data loss, but not for space, as `node replace` does.

**Fix.** A replacement with a lower capacity runs the check of a removal, with itself as an empty node in the model. An equal disk needs no check.

[A later fix](replacement-skips-space-check.md) covers a start before the other nodes.

**Test.** `ClonedDiskTest.ReplacementIsRefusedIfTheReplicasDoNotFit`.
