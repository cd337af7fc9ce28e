# N3: a list removal missed elements from before ALTER TYPE

**Found by** an independent test of schema changes.

**How it showed.** `l = l - [value]` was acknowledged and removed nothing.

**Cause.** It compared bytes, and the new value has a trailing null field.

**Fix.** Elements compare by their bytes, as in Cassandra, but without trailing null fields at any depth. A first fix compared
sort keys; an independent check found that it also removed `1.00` for `1.0`
(`Server.ListRemovalKeepsADecimalFieldWithAnotherScale`).

**Test.** `Server.ListRemovalFindsAnElementFromBeforeAlterType`.
