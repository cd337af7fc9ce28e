# A prepared statement writes null to an added field

**Found by** an independent test of the drivers. After `ALTER TYPE ADD`, all 100 writes of a statement that the Apache Python driver had prepared earlier stored null in the new field.

**Cause,** not traced. The driver seems to keep its variable metadata after `Unprepared`, and to send only the fields that it knew. Cassandra 5.0.9 gives the same result.

**No fix and no test.** The server cannot tell that value from one that omits the field on purpose. The CQL reference says to prepare the statement again.
