# A graceful stop failed requests of the Node.js driver (restart-fails-node-requests)

**Found by** an independent test of drivers. With 16 workers, each of 8 stops failed 11 to 19 requests.

**Cause.** That driver repeats a request after `IS_BOOTSTRAPPING` only if it is idempotent.

**Fix.** A [draining](client-drain.md) node refuses its requests with `Unavailable`, which its default policy repeats once on the next node. The other nodes hold their responses for 100 ms, as for gocql.
With the error alone, and with the stopping node holding its own responses, requests still crossed the close in most runs. As with gocql, a client that sends without waiting can still lose one.

**Test.** `test_graceful_stop_fails_no_request_of_the_node_js_driver`.
