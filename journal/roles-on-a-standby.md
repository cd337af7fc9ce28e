# O40: a revoked right survived on a standby

**Found by** a review of the standby. A revoked grant, a dropped role and an old password kept working there, also after `promote`.

**Cause.** The roles were copied once, by `restore --roles`, although each schema of the stream has them.

**Fix.** Each step applies the difference between the primary's roles at its start and at its end, in the transaction that records the step. Replacing all roles would remove those that only the standby has,
such as its own superuser. The salted password hash tells a copied role from one that only has the same name.

An independent check found that two roles without a password counted as copies, so the primary made the members of a standby's own role superusers (CS2). Such a role now only loses rights.

The hash alone [lost track of a copy](copied-role-outlives-its-drop.md) whose password was changed on both clusters.

**Remains.** A new role is not created, and changes from before the upgrade are not applied. `restore --roles` from an old backup still gives a role its old grants.

**Tests:** `Standby.FollowsTheChangesOfTheRolesThatItHas`, `GivesNoRightToARoleWithoutAPassword`.
