# N36: a hung backup mount stopped client writes

**Found by** an independent test of backups.

**How it showed.** When the file server of a backup directory stopped answering, flushes stopped, and then writes on the whole cluster (48 of 144 failed). One `backup list` at each node was enough.

**Cause.** The directory store used the shard's file system. That has one blocking thread, which flushes need too, and io_uring starts `openat` on the event loop.

**Fix.** Directory locations use `RemoteFileSystem`, which makes plain system calls on up to 8 threads for each shard and location. A call owns its buffers, so a cancelled job, a deadline or a shutdown can abandon it. An abandoned call that has not started never does.

**Test.** `tests/integration/test_backup_hung_mount.py`. `ObjectStoreContract` runs on the new file system.

**Rejected.** `IOSQE_ASYNC` with a second blocking thread: hung calls would use up the 64 kernel workers that log syncs need, and could not be cancelled. A timeout for each call: no value suits the sync of a large file.

**Cost.** One more copy of each uploaded chunk, and the threads, which end after 10 idle seconds.
