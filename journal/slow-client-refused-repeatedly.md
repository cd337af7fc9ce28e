# A client with a slow clock is refused repeatedly (slow-client-refused-repeatedly)

**Found by** an independent check of the guard against late statements, which caused it. A client whose clock was 3 s behind got `Unavailable` for 5 of 5 `TRUNCATE`s, each just after that of another client.

**Cause.** `ClientClock` takes no sample from a refused request, and dates the next one only to that refusal.

**Open.** No fix was tried: a sample from a refused request could let a delayed statement pass. `tests/known_bugs/test_refused_statements.py` shows it.

**Replaced** by [order-of-schema-statements](order-of-schema-statements.md), which also has what remains.
