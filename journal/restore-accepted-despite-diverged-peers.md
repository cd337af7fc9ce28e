# A restore of etcd is accepted although the peers have diverged records

**Found by** an independent test of the fixes for restores of etcd. It is not a regression.

**Symptom.** A node was isolated during a `CREATE TYPE`, which a restore of etcd then lost. Only that node reached etcd, and it created another type.
When it reached its peers again, it accepted the restore. A conflicting `CREATE TYPE` succeeded, and `metadata rebuild` discarded it.

**Cause.** `fetch_records` applied the peers' records to the view, which drops diverged ones, and `compare_records` compared only the view.
A start and `metadata rebuild` had the same gap.

**Fix.** `fetch_records` keeps the diverged records, and the next comparison freezes the metadata if one has diverged from etcd too. A freeze directly
in `fetch_records` would be wrong if a rebuild has already merged both branches in etcd.

**Tests.** `test_diverged_record_of_a_peer_freezes_the_metadata` and `MetadataRecoveryTest.RebuildFindsADivergedRecordOfAPeerWithoutEtcd`.

**Cost.** One more pass over the fetched records of each peer.
