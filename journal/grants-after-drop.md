# Permissions outlived the drop of their keyspace (N34)

**Found by** an independent test of access control.

**Symptom.** After a crash during `DROP KEYSPACE`, the old role read other data that was restored under that name. A paused `DROP`
erased the grants of a newer keyspace.

**Cause.** The permissions were reset by a second transaction, after all tables were dropped.

**Fix.** The reset is a part of the transaction that creates or drops the object. A `GRANT` is conditional on the existence of its
resource, so it cannot follow the drop either. [abandoned-statements.md](abandoned-statements.md) covers a `GRANT` that undid a `REVOKE`.

**Cost.** With authentication, a creation or drop conflicts with a concurrent role statement and is retried. If the creator's
permissions would exceed the limit of the roles, the object is not created.

**Test.** `test_interrupted_drop_of_a_keyspace_has_revoked_its_permissions`.
