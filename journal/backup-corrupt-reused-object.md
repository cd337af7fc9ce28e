# K13: a backup reused a corrupt object

**Found by** a review of the documented limits, and shown by an independent test.

**How it showed.** After one bit of a stored object was flipped, the next backup was `complete` and could not be restored.

**Cause.** A backup reused any object with the right name and size.

**Fix.** Before it writes its manifest, a backup has the shards read the objects that its first listing showed, with the code of `backup verify`. A corrupt one gets its damage marker, and its capture is replaced like any lost one.

**Test.** `backup_test ReusedObject.IsReplacedIfItIsCorrupt`.

**Rejected.** The store's checksum: a directory has none, and an ETag is stored metadata. Verifying a share of the objects, which leaves `complete` untrue. Reading before each pin is released, which would hold dropped files longer.

**Cost.** An incremental backup still uploads only new files, but downloads all that it reuses, without a rate limit. The leader needs 12 more bytes for each reused file. If the table was overwritten since the captures, the backup that finds the damage fails, and the next one is complete.
