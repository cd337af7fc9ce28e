# A renamed local cluster started empty, and a copy controlled the original (N28, L9)

**Found by** an independent test of the `cluster` commands.

**Symptom.** `cluster start` on a renamed directory succeeded with no keyspace. `cluster down` on a copy stopped the original.

**Cause.** `cluster.json` has absolute data directories, which also identify the processes. The start created new ones at the old path.

**Fix.** `cluster start` moves the recorded paths to the directory that it was given. Every command refuses a copy while the original runs, because both have
the same addresses. Relative paths would have changed the documented `data_directory` field.

**Test.** `test_renamed_or_copied_local_cluster_uses_its_own_directory` fails without the fix. The original script reads 1,000 of 1,000 rows.

**Gap.** An independent check of this fix copied a *stopped* cluster, whose recorded process ids say nothing. Its start took the original's answers for its own, and succeeded.
A start is now refused if an etcd that it has not started answers at its address (`test_copy_of_a_stopped_cluster_does_not_start_beside_the_original`).

**Cost.** None. Other commands with `--directory` on such a copy still reach whichever cluster has the addresses.
