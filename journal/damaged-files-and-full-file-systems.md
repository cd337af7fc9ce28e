# Damaged files and full file systems

**Damage is a property of a file.** The ledger records it, and a replica is corrupt while one of its live files is damaged. A flag on the
replica would have had to follow splits, merges and hard links. The record is not durable: damaged bytes never give a wrong answer,
because every block has a checksum, so forgetting costs only the time until the next read of them.

**A read error alone proves nothing.** If one EIO made a replica corrupt, a short disk outage on two nodes would cost a quorum. Counting
consecutive failures does not work either, since reads of the file's other blocks succeed. The ledger rereads the failed extent eight
times in 12.75 s. Errors of `open` do not count, because the file system interface reports descriptor exhaustion with the same code.

**ENOSPC behind the budget's back.** The budget follows the free space once a second, but a quota or a lack of inodes never shows there.
Flushes then fail, the log fills, and writes used to wait until their deadline for `overloaded`. Now a write that needs a flush fails at
once with `disk_full` while any flush is backing off from ENOSPC, and that backoff is at most a second.

**A fence needed a flush.** A record that was logged and refused must not surface after a fence, and only a flush moved replay past it. On
a full file system that would stall the outgoing move that frees space. A reserve file that is deleted on ENOSPC was considered, but the
program that filled the disk can take that space too. The descriptor now lists up to 256 such positions and replay skips them; beyond
that the fence still flushes.
