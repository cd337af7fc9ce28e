# N31: small requests took gigabytes of memory

**Found by** an independent test of the documented limits.

**How it showed.** One client took a 512 MiB shard past 2 GiB in five ways.

**Cause.** Nothing counted the values that `min` and `max` keep, the responses of `DESCRIBE` before they were built, the plan of a
prepared `INSERT JSON`, the plans of a batch, or the null fields that pad a short bound value.

**Fix.** Aggregates count towards the result budget and the 64 MiB limit. `DESCRIBE` waits for that budget like a `SELECT`. A
cached plan weighs 512 bytes for each column and type node. A batch evaluates each statement at once and keeps only its table. A
padded value is limited to 32 MiB; the padding itself stays, because stored partition keys have it.

**Test.** `tests/integration/test_request_memory.py`.
