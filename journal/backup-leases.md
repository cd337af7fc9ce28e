# K17: one cluster deleted a backup that another was using

**Found by** a review of the documented limits.

**How it showed.** `backup delete` or retention removed a backup that a second cluster was writing or restoring. The restore then failed and dropped its tables.

**Cause.** Only the job records in the etcd of the deleting cluster counted as uses.

**Fix.** The leader of each backup, restore and verification renews a lease object every minute, and deletes it before the job ends. A deletion fails on a lease of another cluster, and retention keeps the backup. A lease expires after 10 minutes.

**Test.** `backup_test SharedLocation.*`.

**Rejected.** Expiry by observation, as for deletion markers: an operator would have to try twice, 10 minutes apart, to delete the backup of a cluster that is long gone.

**Not covered.** A reader without write permission. A restore that starts between the check of a deletion and its removal of the manifest; it fails on the missing objects, as if it had started a moment later.

**Why a reader without write permission cannot be protected.** The store is all that the two clusters share, and reads do not change it. A deletion therefore sees the same objects with and without such a restore, and must act the same in both cases. It could only never delete, or delay every deletion by the longest restore, which has no bound. Refusing restores from read-only locations would remove the safest way to use a backup. The restore gives no wrong answer: it fails, names the missing object and drops its tables.
