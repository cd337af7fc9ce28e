# A fenced primary took schema changes after its start (CF1)

**Found by** an independent check of the [fence](fence-of-the-old-primary.md). A primary was stopped, its standby was promoted, and it started again. For 2 s it acknowledged `TRUNCATE` and `CREATE TABLE`. Without etcd it never marked its reads as stale.

**Cause.** A node that found the request fenced only its replicas. The CQL server read the cluster record, which the leader sets later.

**Fix.** The CQL server asks its shard's own fence too.

**Tests:** `Promotion.FencesAStoppedPrimaryBeforeItsFirstWrite` and `FencesAPrimaryThatHasLostItsEtcd`. **Cost:** up to two indirect calls for each statement.
