# `tablet accept-data-loss` skipped the batch log (L20)

**Found by** a review of the operator commands.

**Symptom.** With a lost tablet of the batch log, the command without a target marked no tablet, so the rebuild never began.

**Cause.** It used the list of tables of the other commands, which leaves out the batch log.

**Fix.** The command adds the batch log if it has no target.

**Test.** `test_acceptance_without_a_target_covers_the_batch_log`.

**Cost.** None.
