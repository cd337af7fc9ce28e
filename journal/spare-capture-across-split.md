# A spare capture did not count if its tablet had split during the captures

**Found by** reading the code after [a failed fault run](missing-spare-capture.md).

**Cause.** If one slot had captured the parent and another the children, a lost capture counted as missing although its spare had replaced it. The backup then planned the
table again, which fails after any logged batch, and repeats the captures of every tablet that has merged since.

**Fix.** The number of covering slots before and after the replacement is compared for each part of the range.

**Test.** `LateSpareCapture.ReplacesACaptureAcrossASplit`: 2 of its 9 cases fail without the fix.

**Cost.** None.
