# Idle connections made `/healthz` fail (L18)

**Found by** an independent test of limits. With 260 idle connections to the admin port, every request was reset until they timed out after 30 s.

**Cause.** At its limit of 256 connections, the server closed the newest.

**Fix.** It closes the oldest connection that has not sent a complete request.

**What remains.** 256 commands that all still run, such as `wait`, keep out further requests.

**Test.** `test_listeners.py::test_health_check_succeeds_beside_idle_connections`.
