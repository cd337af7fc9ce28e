# A starting node accepts a restore of etcd without the records of any peer

**Found by** an independent test of the fixes for restores of etcd. It is not a regression.

**Symptom.** A node was down during a `CREATE TYPE`, which a restore of etcd then lost. Only that node reached etcd, and it started behind a slow link.
It accepted the restore. A conflicting `CREATE TYPE` succeeded, and `metadata rebuild` discarded it.

**Cause.** `consult_peers` counted the peers that sent their status, including those whose records then timed out after 1 s.

**Fix.** It counts the fetched records, as a running node does, and freezes the metadata without a majority. A freeze needs an operator, so that fetch has the 5 s
timeout of a rebuild. Nothing changes unless the Raft index shows a restore.

**Test.** `test_start_freezes_if_the_records_of_the_peers_time_out`, which drops large packets in place of the slow link. The simulated store has no Raft index.

**Cost.** Until a node has accepted the restore, a silent peer delays a start by 4 s more, and a start without the records of a majority freezes even if nothing was lost.
