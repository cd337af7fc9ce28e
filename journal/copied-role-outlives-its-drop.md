# A dropped superuser survived on a standby (CS3)

**Found by** an independent check of [roles on a standby](roles-on-a-standby.md). The password of a copied superuser was changed on both clusters, as the released guide advises. The primary dropped the role, and it still logged in after `promote`.

**Cause.** An equal password hash was the only sign of a copy, and each change draws a new salt.

| Option | Verdict |
|---|---|
| Drop every role of that name | It would lock the operator out of a standby whose own superuser has the name of the primary's |
| Mark the copy in its creation version | It needs no new field, but a change of that version ends the role's sessions |
| A flag in each role | It would travel into backups, and into the next standby role of the cluster |
| **The creation versions of the copies, in the standby's record** | Chosen. One number covers all roles of one restore |

**Fix.** `restore --roles` from the primary's location records its version, and each step of the replay adds that of a role with the primary's hash. Only a restore creates several roles in one version.
So one unchanged password also identifies the other copies that an earlier release has made, and a copied role without a password now follows the primary in full.

**Tests:** `StandbyRoles.*`. `Standby.FollowsTheChangesOfTheRolesThatItHas` now gives its roles different creation versions, as `CREATE ROLE` does.

**Cost.** A few bytes in the cluster record, from format version 5 on.

**What cannot be fixed.** If every password of one restore was changed on the standby before the upgrade, those records can equal the ones that `CREATE ROLE` would have left. They count as the standby's own.
