# Splits and compactions by the block and the column

## Problem

Block copies and column merges existed, but a whole node split 55 MB/s for each core and compacted 29, against targets of 400 and 100. The untuned schema had 35 and 11.
The guess was that copied blocks are still partly decoded, and that a stored summary for each block would avoid it.

All figures here are from `tools.bench.model split compaction --rows 20000000` or `compaction_benchmark`, in single runs on a machine whose speed varied twofold.
So a gain is given as a share of the profile where that is more exact. [Performance](../docs/reference/performance.md#splits-and-compactions) has the current ones.

## The limit

A split reads a block of 3.3 KB from the page cache, hashes it three times, writes it to a new page and frees the old one. That is about 3 µs, or 1 GB/s.
Each input file also takes about 12 system calls, of which most go to a kernel worker at 10 to 20 µs each. The model's files have 220 KB, which halves that limit; the reference user's have 45 MB.
A merge decodes and encodes nine varying columns at about 3 ns for each value, so its limit is about 250 MB/s.

## The guess was wrong

Decoding the outline was a tenth of a split. A stored summary of about 25 bytes would add 0.8% to each row, and older files would still need the computed one. So
`DataBlock::compute_summary()` derives it, from what each time entry of a shape is used for, and without a visit of the cells.

## What the time went to

| Cause | Change | Gain |
|---|---|---|
| A split merged all small runs. Late rows have today's timestamp and yesterday's keys, so today's blocks overlapped every other window, and nothing was copied | One job writes each window, and each run above 64 KiB, separately, and publishes them together | With the next two: split 55 to 90 MB/s |
| A merged chunk with two time windows became rows | Slices are cut by window | Building rows fell from 10% to 1.5% of a major compaction |
| Loading a leaf discarded the read-ahead, and a small file took four reads | The buffer survives; a file of up to 320 KiB takes one read | Not measured alone |
| Each pass of a major compaction decoded all later windows | It skips those whose clustering bounds do not overlap | With all others: 29 to 69 MB/s |
| Each call of zstd created a context, whose `CPUID` the hypervisor traps | One context for each thread | 25% of a merge of text |
| `std::ranges::transform` of two ranges is not vectorized, so decimals took a scalar division each | `std::transform` | 10% to 2% of a merge of positions |
| Sizes and times were computed for each run of equal shapes, which for maps is each row | They are computed for each slice | Split of maps: 111 to 150 MB/s |
| One overwritten row turned its chunk of 128 into rows | Only the conflicting rows are built, and become a slice again | 11% with 10% overwrites |

## What failed

The first attempt at overwrites ended the chunk before and after each conflict. It needed no new code to convert rows, but gained nothing: two more chunks for six inputs cost as much as building
twelve rows. Its rule to grow the chunks where conflicts are dense also ratcheted up, because it halved and doubled in turn.

A reclaim test began to fail, and failed for 1 seed in 24 with the old read sizes too. An urgent job waited for the reserve behind ordinary ones, so it had made no progress,
and writes were refused instead of delayed. The progress of those others now counts; 100 seeds pass.

## What stands in the way

The alternating runs gave 119 MB/s for a split and 49 for a major compaction, with the machine's other CPUs busy. Both miss their targets.

- A split of small files is a flat profile: the kernel has 35%, the outline with its 26 allocations 15%, and the blocks around the middle token and the runs below 64 KiB 15%.
- In a major compaction, a block that late rows overlap is decoded, hashed and encoded again, although it comes out unchanged, because those rows go to another window. That is half of the time.
  That has since been removed; see below.
- With text, zstd takes a third of a merge, and slices of five rows another third.

## Copying past late rows

A merge now offers a block of one partition although other inputs have rows within it, if those rows have other keys and go to another time window. The outline has the keys, so the cells are never decoded.
In single runs a major compaction of 20 million rows went from 59 to 80 MB/s for each core. Removing any of the four conditions (other keys, another window, no header, the other input's chunk reaches the block's end) fails
`MajorCompactionsOfLateWritesStoreWhatTheRulesForRowsGive`; its first version missed the last two.

Two other designs lost on paper. A writer that recognizes the slices of a whole block would still decode its cells, a tenth of the time. Forwarding only past shadows helps only at the bounds of passes, which the model has and daily windows mostly lack.

With all 32 CPUs of another machine busy, single runs gave 61 MB/s, and 101 for a split. That was not run alternately with the earlier 49 and 119.

What remains is the late rows themselves, which are merged and encoded, the blocks at whose start another input also makes an offer, and the same cost for each file as in a split.
A second profile of a split showed no item above 11%: the outline, the encoding of small runs, and then the kernel's writes, reads and unlinks. It was left as it is.

## Write amplification above 95%

[Rewrites on a nearly full disk](rewrites-on-full-disks.md) has since changed the policy that this section describes.

`amplification-90` has 3.5, and 4.6 on the untuned schema. `amplification-96` had 5.6 and 87. Every insert of a map writes a tombstone, and above 95% each flush with a tombstone started a major compaction.
A file now records whether all its tombstones are part of overwrites. In the simulator, inserts with such tombstones have 3.65 at 95.8%, as others do.

The model's untuned case still has 65. Above 95% a run is rewritten when 1/32 of it has expired, or when a sample predicts that 1/256 is overwritten, and that table does both all the time.
A table that fills the disk needs that to stay below 96%; this one is 4% of it, and does not. A policy that waits for the first refused write would meet the target, but would turn disk work into failed or
delayed requests. It was not built. By the same rule, a daily window can be rewritten about 32 times while it expires on such a disk; the model's windows of 7 s hide that.
