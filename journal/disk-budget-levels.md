# Levels of the disk budget

**Problem.** At 90% a slow backup pins two thirds of the files while major and split compactions run. No client write may be
refused, the disk must stay below 98%, and those compactions must still run. Rewriting a pinned file frees nothing.

**First version.** Fixed levels on total use: pinned major 92.5%, pinned split 93.5%, concurrent compactions 94.5%, client writes
96%, a shard's only compaction 96.5%. Two things went wrong.

- In the simulated scenario (`DiskSpace.BackupMajorCompactionAndSplitsAtNinetyPercentRefuseNoWrite`) 10 of 30 splits finished, as many as
  had no pinned file. The working space of unpinned major compactions kept total use above the pinned levels.
- A backup test showed one reservation taking the disk from 94.9% past 96%, which refused a client write.

**Chosen.** Running compactions declare the space that they will return. It does not count against pinned jobs (up to 95%) or client
writes (up to 97.3%), and jobs stop and retry before those caps. With that the pinned levels went down to 92% and 93%, which
leaves client writes 3% of growth until a backup or a move frees space. In the scenario, whose backup never ends, 12 of 30 splits finished and
the disk ended at 93.2%; the other splits wait for the backup. A grace period for refused writes was also proposed, but would only
have hidden short conflicts, and throttled compactions are long.
