# A purge or a merge during the captures made a spare capture useless

**Found by** reading the code after [a failed fault run](missing-spare-capture.md). A backup then fails if one node loses its pins.

**Cause.** Captures can be combined only if they have the same purge horizon and slots. If those changed during the first captures, the needed captures were repeated,
but a spare of another basis still counted as taken.

**Fix.** After each round, the older of such captures are discarded, and so repeated. A newer spare becomes a needed capture.
This ends with the wait for spare captures, so it does not help where one round takes over 15 s.

**Test.** `LateSpareCapture.HasThePurgeHorizonOfTheOtherCaptures`: 6 of its 9 cases fail without the fix.

**Cost.** More captures of such a tablet.
