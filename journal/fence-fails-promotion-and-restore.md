# The fence failed a promotion, and stalled a restore (CF4)

**Found by** an independent check of the [fence](fence-of-the-old-primary.md). A store that answered each `PUT` with 507 made `promote` fail after 45 s. A restore to a time into the fenced cluster waited without end.

**Cause.** Only a permanent refusal counted as missing write access. A replay writes like a client, so the replicas refused it.

**Fix.** Any failure of the request for 20 s counts as missing write access, and an attempt ends after 5 s. A fenced cluster refuses a restore at its start, and names the fence.

**Tests:** `FenceRequest.GivesUpOnAStoreThatStaysUnavailableForWrites` and `Promotion.FencesThePrimaryUntilItsContinuousBackupIsDisabled`. **Cost:** a store that is overloaded for 20 s leaves the primary unfenced, which the command reports.
