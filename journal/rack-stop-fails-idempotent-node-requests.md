# A stop of two nodes fails idempotent Node.js requests (rack-stop-fails-idempotent-node-requests)

**Found by** an independent check of graceful stops. Between 2 and 11 of about 1,650 requests failed.

**Cause.** A stopping node sends that driver `Unavailable`, the only error after which it repeats a request that is not idempotent. Its default policy does so only once.

**Open.** No fix was tried: a request does not say whether it is idempotent. `tests/known_bugs/test_concurrent_stops.py` shows the two errors with a model of the policy, not with the driver.
