# N13: a changed type made a complete backup unrestorable

**Found by** an independent test of backups.

**How it showed.** `ALTER TYPE RENAME` or `DROP TYPE`, and a decommission during the upload, gave a complete and verified backup that no restore accepted. The handover of pins has since removed that trigger, but any other lost capture had the same effect.

**Cause.** A second capture of one table replaced the keyspace's types in the manifest, while the other tables kept copies of the earlier types.

**Fix.** When the types have changed, the other tables take the current types of their remaining columns. Each then passes the import that a restore runs, which also adds dropped types back. If a name now stands for an incompatible type, the backup fails.

**Test.** `backup_test ChangedType.*`.

**Rejected.** Keeping the first schema: the second capture can have cells of later columns, whose ids a restored table would assign again.

**Not covered.** A manifest that was already written with such types stays as it is.
