# An abandoned TRUNCATE or DROP ran later, and deleted new rows (N59)

**Found by** an independent test of schema changes.

**Symptom.** A `TRUNCATE` timed out at a paused node. The client repeated it elsewhere and loaded 100 rows. The node resumed and
deleted them all. In the same way, an abandoned `GRANT` undid a later `REVOKE` (a part of N34).

**Cause.** A statement had no deadline, ignored the end of its connection, and resolved its names after the delay.

**Fix.** `CommitGuard` wraps the metadata store of each schema or role statement. It refuses the commit, with `Unavailable`, if the
connection has closed, if 45 s have passed, or if a statement that was sent later has created, truncated or dropped the object, or
altered the same property. For the last rule, each commit stores its client timestamp and the cluster time under the object's name
for an hour, and is conditional on the records that it read. So a transaction that is delayed on its way to etcd fails too.

**Options that lost.**
- A deadline alone: the request waits in the socket buffer of a paused process, so the node does not know its age.
- Client timestamps alone: one client with a fast clock would block all others. A comparison with the cluster time alone: a client with a
  slow clock could not truncate the table that it has just created. So both must show the wrong order, and the send time is corrected by the
  smallest lag that the connection has shown, and is never before the connection began.
- A field in the table record: it does not cover keyspaces, roles or a dropped name that a restore reuses.

**Cost.** One to three more etcd reads for a usual statement. The first request of an idle connection whose client is behind by more than the
time since another client's change is refused once; its repetition there succeeds.

**Without client timestamps,** a statement that is read in the second after a pause of its shard is refused if its object was changed during that pause.

**Not covered.** A statement without a timestamp that the network delays on a connection that stays open: the node cannot tell it from a new
one. Statements that count as [concurrent](concurrent-conditional-statements.md).

**Test.** `cql_test AbandonedStatement.*`, and `test_delayed_grant_does_not_undo_a_later_revocation`.

**Replaced** by [order-of-schema-statements](order-of-schema-statements.md), which also has what remains.
