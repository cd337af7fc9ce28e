# N52: a node that could not reach the store passed the location check

**Found by** an independent test of backups.

**How it showed.** With a firewall that dropped one node's packets to S3, a backup was accepted and never ended.

**Cause.** The node's read lasted until the deadline of the call, and a call that times out counts as a node that is down.

**Fix.** The node answers before the deadline that its store is silent. It then gets a second check of 12 s, so that a slow store passes, and otherwise the job is refused.

**Test.** `test_a_backup_is_refused_if_the_store_does_not_answer_a_node` in `tests/integration/test_backup.py`.
