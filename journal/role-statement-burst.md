# A burst of role statements blocked DROP ROLE (N35)

**Found by** an independent test of access control.

**Symptom.** A client sent 1,200 `CREATE ROLE` at once and left. 15 s later, a `DROP ROLE` still did not end within 20 s.

**Cause.** All roles are one etcd value, so each commit made all other attempts conflict. A conflict after 6 s of attempts was mapped to
"the schema is newer", for which a request is repeated without a limit, also after its connection has closed.

**Fix.** A shard runs one role statement at a time for superusers, and one for other roles. A statement leaves the queue when its
connection closes or after 30 s. A schema or role statement that keeps conflicting fails with `Overloaded`.

**Test.** `test_abandoned_burst_of_role_statements_does_not_block_another`.
