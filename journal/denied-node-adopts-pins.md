# A node with wrong S3 keys adopted pins

**Found by** reading, in an independent test of backups.

**How it showed.** In simulation, the destination of a move took over pins although the store refused it access. The backup would wait until its keys are corrected.

**Cause.** The receiver took every error but a missing object for an outage that the sender has too.

**Fix.** After a refusal of access it adopts nothing, unless the sender's uploads are refused too. A scale-out thus still frees space when the keys of all nodes are revoked.

**Test.** `backup_test PinHandover.ANodeThatIsDeniedAccessAdoptsPinsOnlyIfTheSenderIsDeniedToo`.

**Not covered.** Keys that may read but not write, and a refusal that takes over 200 ms.
