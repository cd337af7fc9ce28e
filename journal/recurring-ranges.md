# Ranges and incarnations recur once tablets merge

**Problem.** Children keep their parent's incarnation and a merged tablet keeps its lower half's. So the pair of range and
incarnation no longer identifies one stay, and two rules that were safe with splits alone were not any more.

1. A child's `record_version` was the parent's plus one, which can be below the version of the parent's last record. A view
   that holds a stale parent next to one child would take that parent for a merge. If the parent came from an earlier merge,
   it names another incarnation for the upper half, and the upper child would be deleted. A split now waits for the records
   of both children and takes its version from them, so no record from before the split is newer than a child.
2. After a split, a move of the upper half away and a move back, the shard can still have the earlier upper half, with the
   incarnation of the lower one. The merged record lists that incarnation, so the stale half would serve and never be removed.
   A record now lists a half only under the incarnation for that half, and admission refuses a replica that the view drops.

A new incarnation for each merge would avoid the second case, but each shard would then need the mapping from the record
before it could serve any request, also for the lower half.
