# One rack name locked out all Python clients (N55)

**Found by** an independent test of the server's settings.

**Symptom.** After one node joined with `--rack` in Latin-1, the Python driver could not connect to any node.

**Cause.** The name went unchecked into a `text` column of `system.peers`, and the driver fails to decode that row.

**Fix.** The system tables and `DESCRIBE CLUSTER` escape a rack or cluster name that is not UTF-8. `host` and `datacenter` were already limited to ASCII.
The first attempt refused such a setting at the start. A node's rack cannot change, so a data directory of 0.1.0 with such a rack would never have opened again.

**Test.** `test_drivers_connect_although_a_rack_name_is_not_utf8` fails without the fix. The original script exits with 0.

**Cost.** None.
