# The release of an uploaded file waited behind other uploads (O64)

**Found by** the run on separate machines, in which a held file stayed for 3.2 s after its upload, and again by [`slow-nodes`](slow-nodes-model.md), with 4 to 5 s.

**Cause.** The upload's task also released the pin, in the class `backup`. That has the lowest weight, and the manifest edit and the wait for the deletion take several steps.

**Fix.** Those steps run in the class `flush`. The response of the store is still read in the class `backup`.

**Test.** `PinHandoverOnBusyLeader.ReleasesAFileRightAfterItsUpload` in `backup_test`.
