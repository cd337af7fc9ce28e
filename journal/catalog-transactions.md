# Catalog changes are optimistic transactions with receipts

**Problem.** An etcd commit can time out and still apply, even seconds later. A table has more tablets than a transaction has
operations. Any call can be interrupted half-way.

**Unknown outcomes.** Repeating a compare-and-swap is safe, but its `conflict` is then ambiguous. Rereading the record settles
that only if nobody has changed the record since; otherwise an `ALTER TABLE` would run twice or be reported lost. So each
transaction also writes a receipt key with a random name, and the receipt is what is reread. The leader deletes receipts after a
minute. With 15% of commits timing out and six concurrent writers, `CatalogRaceTest` counts every update exactly once.
`change_tablets` has no receipt and no retry: it is frequent, and the tablet record itself tells the source of a move the outcome.

**One schema lock key** for all changes would have been simpler than keys for names and addresses. It was rejected because nodes
that register together would conflict with each other, and that is the start of every scale-out.

**Many tablets.** One key for each table holds the state of its tablet records: `creating` with a count, `live` or `garbage`.
Every write of a tablet record is conditional on it. The collector can therefore abandon a stalled creation without a race, and
a move that was computed before a drop cannot recreate a record (R25). The count keeps a delayed first batch from reviving a
creation whose other batches were collected. A condition on the table record would have made every `ALTER` conflict with moves.

**Dropping a keyspace** commits with the keyspace's marker. Its tables are dropped afterwards, each conditional on that marker, by
the caller, by the collector or by the next creation of the keyspace, whichever comes first.
