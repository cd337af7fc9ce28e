# K38: a bound value was stored as another type

**Found by** a review of the drivers' source (outside-assumptions.md), and reproduced by an independent test of schema changes.

**How it showed.** After a table was created again with a `float` column, 100 of 100 prepared writes of 42 read back as 5.9e-44.

**Cause.** The id depended only on the text. After `Unprepared`, drivers prepare it again and resend the old bytes.

**Fix.** The last 4 bytes of the id are a digest of the variables' types. The first 12 still find the text, so once that is
prepared again the old id gets `Invalid` and not `Unprepared`. That ends the retry loops of the Node.js driver and of Python
batches. The Go driver serializes its values again, so it always gets `Unprepared`.

A digest of the current definition of a user-defined type would break every statement at `ALTER TYPE`, although its values stay
valid: most drivers refuse a changed id. So the keyspace record keeps the first definition, and the digest uses that.

**Test.** `Analysis.PreparedStatementFollowsItsTableOnEveryShard`,
`Server.PreparedIdSurvivesAlterTypeButNotAnotherTypeOfThatName`.

That left two gaps for altered types, which [recreated-type-kept-prepared-id](recreated-type-kept-prepared-id.md) closes.
