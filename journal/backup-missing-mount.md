# N27, N43, L4: a missing mount passed for an empty location

**Found by** an independent test of backups (N27, N43), and by reading the code (L4).

**How it showed.** If the leader lacked the mount, `backup delete` succeeded and deleted nothing, and a backup repeated its captures without end (N27). A restore failed if nodes started before the mount (N43). If the mount was missing only during a deletion's last listing of the manifests, the files of a newer backup were deleted (L4).

**Cause.** The directory store took ENOENT for a missing object or an empty listing, and created whatever directory was missing.

**Fix.** The admission of a backup creates `files/` once every node has read its probe. A job accepts ENOENT only if the location has `files/` or `manifests/`, and the call fails again after that check. Otherwise the error is transient, the job waits, and its message names the node.

**Test.** `backup_test MissingMount.*`.

**Rejected.** A marker file, which existing locations lack. `temporary/` as the sign of presence: a refused backup leaves it in the empty mount point.

**Cost.** Two more calls for each missing object. A first backup that an earlier version started, and that has uploaded nothing, waits until `files/` is created.
