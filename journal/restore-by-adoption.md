# Restore by adopting files

**Problem.** Every replica downloaded both captures of its tablet and merged their rows, at 25 MB/s for each core. The reference cluster has 78 MB/s of link for each core.
The floor is one copy for each replica over the link, so even a free merge would have taken twice the floor.

## What a replica downloads

| Option | Verdict |
|---|---|
| Adopt both captures, and let compaction merge them | Twice the link, and twice the space on a cluster that is restored to 90% |
| One capture for each replica, and a repair before the table serves | The repair decodes what the merge did. Serving first would let two replicas of one capture form a quorum that lacks rows |
| Captures A, B and A with B on the three replicas | Every row is on a majority. 1.33 copies for each replica, and a third of the merges. Chosen |
| Of the second capture, only the files that the first may lack | One copy for repaired data. Chosen too |

A file of B is redundant if a repair had covered it (captures now record `repaired_version`), if A has the same file, or if both captures have the same sum of digests in
its interval of time. One exception is needed: A may have purged a tombstone together with a row that an unrepaired file of B still has. So B's files with purgeable
data are kept if they are new enough to hide a row of a kept file, repeatedly.

Replicas can now differ, so the files that are not redundant get the epoch of unrepaired data. The first repair has the work that the source's next repair had.
A backup of format version 3 has no `repaired_version`, and would cause a repair of everything, so all its replicas still take both captures.

The choice of the replica that takes both depends only on the tablet's range and slot. A greedy choice by bytes would balance better, but a new leader that chose
differently could leave a capture on a minority.

## File ids

The checksum of each section depends on the file's id, and a shard keeps one `FileInfo` for each id. A table can be restored beside its original.

| Option | Verdict |
|---|---|
| Keep the id | The next backup could reuse the objects, but one file would need two epochs |
| Rewrite the checksums during the download | Needs the index before the blocks, and a second parser of the format |
| A new id, and `original_id` in the metadata | Chosen. The new id is a hash of the old one and the table, so `ReceivedFiles` resumes it after a crash as it does for a move |

## Space

Files can be larger than their merge, and a restore is admitted for the smaller capture if nothing else fits. So the leader compares each node's free space with its
unmerged files before the first import, and a node where they do not fit merges everything, as before.

## Results

Three nodes of one shard and MinIO shared four cores of a busy machine. The traffic from MinIO had one cap, of 625 Mbit/s for each node. The backup had 20 million `positions` rows,
and the floor was 2.0 to 2.1 s. Each line is three restores; the versions were not run alternately.

| Version | Times the floor | CPU-s | Copies for each replica |
|---|---|---|---|
| Before | 2.94 to 3.37 | 12.3 to 14.1 | 2.00 |
| After, with a repair before the backup | 1.18 to 1.23 | 1.6 to 1.8 | 1.00 |
| After, without one | 2.17 to 2.24 | 5.4 to 5.9 | 1.17 |

**Deferred merges.** The merge bounded the unrepaired case. A replica whose second capture is over a quarter of its size now adopts both, if its node has room for twice its download,
and a major compaction merges them while the table serves. That moves the CPU time and does not save it. The time is then bounded by the 1.17 to 1.33 copies, so it can still miss 1.25.
The gain was not measured. `python -m tools.bench.measure_restore` measures both kinds of source at two sizes.

**What stands in the way.** One differing row makes a whole interval of unrepaired files differ, and an import merges only after its downloads. No second size was measured.
