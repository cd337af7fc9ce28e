# A fenced primary acknowledged changes of roles (CF2)

**Found by** an independent check of the [fence](fence-of-the-old-primary.md). `REVOKE`, `ALTER ROLE` and `DROP ROLE` succeeded on the old primary, and the promoted cluster kept the grant, the password and the role.

**Cause.** The fence reused the rule of a standby, whose roles are its own.

**Fix.** The transaction of a role statement fails if the cluster is fenced.

**Test:** `test_a_fenced_primary_refuses_changes_of_roles`. **Cost:** a right to read the old primary can be revoked only after `backup continuous disable`.
