# Tablets of their real size

**Problem.** No node had held more than a few gigabytes, and no table more than a few time windows. The reference user has tablets of 4 GB
with 90 daily windows. The current figures are in [the docs](../docs/testing/tablet-sizes.md). "Tenth" below is 1.5 GB in four tablets on the same
virtual machines, and "local" is three cores of a loaded 32-core machine.

## Filling a node

| Option | Rate for each core | Verdict |
|---|---|---|
| Unlogged batches of 500 rows at RF 1 | 350,000 rows/s | 1.6 core-hours for one copy, before any compaction |
| A program that writes a backup with the SSTable writer, and a restore | 1.8 million rows/s to write, 4.2 million to restore | Chosen: 610 s and 316 s for 2 billion rows |

The data therefore looks compacted from the start, and has no TTL. A third of the generator's time is the workload's random walks.

## What the tenth showed

The faults came from the number of windows, not from the bytes.

| Fault | Before | After | Change |
|---|---|---|---|
| A restore merged all 90 windows at once. Its 16 MiB of read-ahead covered four files, and the writer mixed all windows beyond the 64th | 98 s, 250 CPU-s, 466 MiB, 65 files for each tablet | 32 s, 135 CPU-s, 146 MiB, 90 files | One merge for each window |
| A latest-position read created a stream for every file, and merged an empty chunk from each | 65 files, 445 µs of CPU | 1 file, 170 and 201 µs | Files wait in a heap by their cached clustering bounds |
| Each page of a scan built 128 rows of every file before it knew which files it would reach | `read_row` led the user-space functions of a repair's profile | Gone from it; not timed alone | A scan's first chunk of a file has one row |
| The first repair of a restored table compared every row | Stopped after 5 minutes; locally 2.3 µs of CPU for each row, over three nodes | 0.5 s, for the new rows only | Restored tablets start as repaired |
| An upload copied each part of 8 MiB in one step | Stalls of up to 49 ms of CPU during a backup | Up to 25 ms at full size; the cause was read from the code | The copy yields |

All replicas of a restored tablet import the same files, and rebuilds start only once the table serves. So the record begins with a
`repaired_version`, and each import ends by raising the fence to it. Skipping files with equal checksums would also cover restores, but fails once
one replica has compacted, so it was not built. Storing the clustering bounds in the manifest would spare the first reads of a tablet their 90 roots
(a p99 of 50 to 100 ms for a second, and once 660 ms under load on a node that had just started), at the price of two strings for each file in every manifest, snapshot and backup. It was not built.

## The files of a full shard

Four tablets give a shard 360 files, but the reference shard has 9,000. `--tablet-depth 7 --vehicles 500` gives one local shard about 11,000 small ones.
It restarted in 0.6 s, and a repair without new rows cost 1.8 ms for each replica. A backup stalled it for over 12 ms of CPU 90 times in 35 s, summed over three
nodes, because each ranking of the pins searched and sorted maps of all files. With the same order but without the searches it was 20 times in 49 s. The
ranking still visits every pin in one step, as does a manifest checkpoint. The tool's scrape of the metrics each second adds to both figures.

## The full size

No timeout or limit fired. The run used three builds, because the fill was kept: `bc2db18` for the fill and the reads, about `bd84dc6` up to the replacement, and
`14527af` from the backup on. The tenth in the docs ran on `f72cd63`, with 30 s instead of 60 s of load before each repair.

- The first backup was cancelled after 13 minutes, at 20.3 of 23.0 GiB. On one machine the upload pacer took the path's constant delay for its own queue, and
  sent 7 MB/s, and at times its minimum of 2. `6483e18` had fixed that meanwhile, and the second backup took 226 s. The store also refused writes for about 40 s of the first,
  which the uploads survived.
- After a replacement, two captures list the same files. The nodes uploaded 33.6 GB for a backup of 24.8 GB, probably because both replicas send them in the same order.
  `backup status` showed 0 bytes with 9 GB uploaded, since it counts those files once in the total and twice in the remainder.
- The restore took 1,777 s against 122 s at a tenth. The machine on the contended host finished last, with 25% of its CPU time stolen when I looked. Whether
  that explains the whole factor of 15 is not known. Without load, the fill took 10.4 times the CPU time for ten times the data.
- The split of a 4.2 GB tablet took 2.7 s and 0.6 s, because on a 22 GiB disk a fragment is smaller than a window, so the files were already cut in two. On a large disk
  they are not. So the tool now also splits one half. I added that step after the restore, where it went wrong: the balancer began to split every tablet, probably as hot
  beside the idle tablets of the restore's load. Six splits shared the shards, and rewrote 2.4, 5.3 and 5.7 GB on the three nodes in about 255 s with no request failing
  at a coordinator, when I stopped the run. **No split that rewrites 2 GB has been timed to its end.**
- With a Zipf exponent of 0.99, an earlier tenth had split a tablet by itself, so the load uses 0.5. The last tenth still went from four tablets to seven by its replacement,
  and its scale-out took 46 s where the earlier one took 12. The tool should have more tablets, or keep the balancer from splitting them.
- Wall-clock stalls say little on these machines: one had half of its CPU time stolen, and was replaced. The metric therefore has the thread's CPU time too. That still
  includes the host's work for page faults. The longest stalls were not traced to their code.
