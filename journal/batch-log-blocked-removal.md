# The batch log kept the removal of two dead nodes from ending

**Found by** an independent test of the fix in [removal-while-factor-falls.md](removal-while-factor-falls.md).

**Symptom.** After one logged batch at factor 5, the way to factor 3 stopped at 4 slots of the log. With one more node stopped, 0 of 32
logged batches succeeded.

**Cause.** The repair omits removed nodes only above the factor, and took that from the log's keyspace record, which keeps its first value.

**Fix.** It uses the factor that is computed for the log.

**Test.** `balancer_test LoweredFactor.BatchLogFollowsWithTwoDeadNodes`.
