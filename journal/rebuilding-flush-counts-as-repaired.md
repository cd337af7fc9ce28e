# Files that a replica flushed before its rebuild counted as repaired

**Found by** an independent check of recorded requests.

**Symptom.** Deletions that had reached only a joining replica were never repaired. Rows returned after a read had seen them deleted.

**Cause.** Such a replica takes writes from its creation, but got a fence only with its snapshot. Earlier files had epoch 0, below `repaired_version`.

**Fix.** It is created with the version of its record as its fence.

**Test.** `DiskRecoveryTest.FilesThatAreFlushedBeforeARebuildDoNotCountAsRepaired`.
