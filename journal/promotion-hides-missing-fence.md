# A promotion did not say that it had set no fence (CF3)

**Found by** an independent check of the [fence](fence-of-the-old-primary.md). The old primary acknowledged 100 of 100 writes after `promote --force`, and after a failover from a primary that had disabled its continuous backup without reaching the store. Neither command said so.

**Cause.** A forced promotion has its own message, and a failover took a stored request for a fence.

**Fix.** Both messages say "not fenced". The standby cannot know whether a silent primary will read the request.

**Tests:** `Promotion.ByForceSaysThatItHasSetNoFence` and `FencesALostPrimaryThatReturns`. **Cost:** none.
