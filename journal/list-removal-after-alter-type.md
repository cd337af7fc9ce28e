# N3: a list removal missed elements from before ALTER TYPE

**Found by** an independent test of schema changes.

**How it showed.** `l = l - [value]` was acknowledged and removed nothing.

**Cause.** It compared bytes, and the new value has a trailing null field.

**Fix.** Elements that contain a tuple or a user-defined type compare by their sort keys. Others keep the comparison of bytes, as
in Cassandra.

**Test.** `Server.ListRemovalFindsAnElementFromBeforeAlterType`.
