# A short outage of a node cost a backup its spare captures

**Found by** the short fault run in CI, under AddressSanitizer. A backup met two power losses, a merge and one empty disk, and failed with "replicas of tablet 2-1
may have been rebuilt or moved". No row was lost.

**Cause.** The log shows that all 100 lost captures were those of the emptied node, so one of them had no usable spare. It does not show why. Three causes give that result
in the simulator: this one, [a changed basis](spare-capture-of-other-basis.md), and [a split](spare-capture-across-split.md).
Here, a spare capture was not requested from a node that did not answer at that moment, and was not repeated after one failure.

**Fix.** The first captures request missing spares for 15 s, but not after half of the time to the latest snapshot time.

**Test.** `SpareCapture.IsTakenOnANodeThatRestartsDuringTheCaptures` fails without the fix.

**Cost.** While a node is down, a backup stays in `preparing` for 15 s longer, or up to 25 s if a capture hangs. A node that is down for longer still has no spare captures.
[Logged batches](spare-wait-collects-batches.md) and [a `TRUNCATE`](spare-wait-truncate-fails-backup.md) end the wait early.
