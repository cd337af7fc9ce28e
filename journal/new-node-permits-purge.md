# A new node completes the majority that permits a purge by a restored bound

**Found by** an independent test of the fixes for restores of etcd. Open; no fix was tried. It is not a regression.

**Symptom.** As in [the restart after a lost raise of the bound](restart-forgets-raised-bound.md), with two of four nodes down. After a fifth node joined,
200 of 200 overwritten values returned, and stayed after a repair. An `ALTER TABLE` also lets values return while the nodes that know of the raise run but are unreachable.

**Cause.** `get_consulted_margin` counts a node that joined after the restore, which cannot know a lost change.

**Possible fix.** Count only the nodes that were members at this node's start; another restart would defeat that. The complete fix stores the greatest
lifetime of a replica's values with its files.

**Test.** In `tests/known_bugs/test_restore_check_limits.py`, as an expected failure: `test_new_node_permits_no_purge_by_a_restored_bound`.
