# A node that missed ALTER TYPE called the new field invalid

**Found by** an independent check of the fixes to requests.

**How it showed.** At a node that was cut off during `ALTER TYPE ADD`, a bound value and a JSON value with the new field got
`Invalid`, which drivers do not retry.

**Cause.** Only an unknown name in the text of a statement made the node refresh its schema.

**Fix.** So do an unknown key in JSON, and a bound value that does not fit a type with user-defined fields. Without etcd the
answer is `Unavailable`.

**Test.** `Server.NodeThatMissedAnAdditionDoesNotCallItsValuesInvalid`.
