# A TRUNCATE during the wait for spare captures failed the backup

**Found by** an independent test of [that wait](missing-spare-capture.md), with one node down. A `DROP` did the same.

**Cause.** Each round checks the tables again, also if it lacks only spare captures.

**Fix.** The collector keeps the manifest from the moment at which the needed captures were complete, and uses it if a later check fails.

**Test.** `SpareCapture.IsNotAwaitedAfterATruncation` fails without the fix.

**Cost.** Such a statement ends the wait, and the spare captures that were taken during it are discarded.
