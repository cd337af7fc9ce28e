# Restore: space and selection

**Problem.** A backup of a 93% full cluster was refused by an identical one. Each replica first downloaded two captures and then
merged them, so a tablet needed three times its size, and tablets were placed by count. One dropped table could not be restored alone.

| Option | Verdict |
|---|---|
| Stage a tablet in token slices | One large partition cannot be sliced |
| Attach one capture, and repair the rest | The replicas would serve before they have every acknowledged write |
| Merge straight from the store, with range requests | Chosen. Only the output needs space, and the restore of one partition reads only its blocks. Each block has a checksum |

Restoring tablets cannot move, so the placement must fit at once. Largest-first is not enough: tablets of 3, 3, 2, 2 and 2 units on two
nodes of 6 defeat it. The manifest therefore records where the replicas were. A restore tries the placement of a new table, which keeps
replica groups, then the source's, then largest-first.

**An admitted restore filled a node** in about one of 160 simulator seeds with full disks. In one, the placement of a new table left a node 1.4%
above its estimate, while another had 22%, and the output was 5% larger than the estimate.

| Cause | Change |
|---|---|
| The estimate counted one partly used block for each tablet, but an import wrote about 15 files | It counts each captured file in blocks, and one more block for each |
| An import sized its fragments by the sum of both captures, ignored time windows, and always cut at the midpoint | Fragments are sized as in a compaction. A restoring tablet cannot split, so it needs no cut |
| The placement of a new table was accepted up to the last byte | Only below the limit of moves |
| The smallest capture was the last resort for every restore | Only with the source's replication factors, where it keeps the promise about equal hardware |
| In another seed two nodes restarted during their imports and looked underused, so the balancer moved about 18% of a disk to each | It counts each empty restoring replica with the mean size of the filled ones. Stopping all moves to such nodes would stall a scale-out |

The estimate is still no bound: captures can hold different rows, the storage manifest grows by about 130 bytes for each file, and other tables take
writes meanwhile. The balancer then moves other tablets off the full node, and the restore fails if that frees nothing.

Deleted rows are restored into a new table, not into the live one: their tombstones would hide them, and new timestamps would also undo
later, wanted writes. Roles are restored only on request, because that can bring back a login that was removed on purpose.
