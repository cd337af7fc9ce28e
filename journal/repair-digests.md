# Repair by digests

**Problem.** A repair read every unrepaired row six times, at 11 MB/s for each core. One minimum timestamp stood for all unrepaired data, so one row that was dated 90 windows back made
the next repair take 96 s instead of 0.02. Each repair also changed its tablet's record four times.

## What a digest means

A digest is the sum, modulo 2^64, of the hashes of the rows that a replica *stores*, duplicates and hidden versions included. Equal sums imply equal multisets of rows, and so equal merges.
That one argument covers overwrites, purges, expiry, dropped columns, splits and merges: whatever only one replica has done makes the sums differ, and costs time. With XOR, two copies of a missed row would cancel.

| Option | Verdict |
|---|---|
| The sum of the stored rows, for each block and file | Chosen. A compaction recomputes it, so no error lasts. A copied block keeps its sum |
| The sum of all writes ever applied, carried through compactions | It would also be equal under overwrites. But a retry, a repair or a split makes it differ for good, and it vouches for data in other files, which damage or a catch-up by files separates from it. Not built |
| Digests that are computed on first use and cached | No new format, but the first repair after each compaction or start reads everything. Files without digests are scanned like this, without a cache |
| Buckets of tokens in the manifest | 16 buckets in 90 windows have a third of them differing at one row in a million of a 4 GB tablet, and each split halves them |
| Only the file's sum | A split would have to decode the blocks that it copies. The 8 bytes for each block add 0.25% to `positions`: 8.14 bytes for a row, against 8.12 |

**Digests only narrow the tokens.** The pull that follows is unchanged, with its own timestamps, snapshots and purge rules, so [whole writes](whole-writes.md) need no new argument. Leaving out the files of equal windows,
or raising the pull's minimum timestamp, would save more. But the first resends rows that one replica has flushed and the other has not, and the second relies on tracking that a repair does not need today.

**Two races shaped the protocol.** Between the sums of the windows and the scan of one, a write can replace a missed row by a version in another window. Then the scan is equal, and the other replica has neither version.
So each scan returns the sums of all other windows from the same files, and is repeated if they differ. For the same reason a memtable is read once for both purposes.

**Wrong guess.** I took reading for a pure cost. Two tests showed that repairs also found damaged files, and that recovery from a rollback relied on it. The repairs after a rollback or a change of the replica count
therefore scan although the sums are equal. An ordinary repair of equal replicas no longer finds damage; it had never read repaired data either.

## Backdated writes

Under overwrites the sums differ, so digests alone would not have fixed the old row. A memtable keeps its 16 oldest partitions apart from the minimum of the others, and files inherit those that are over ten minutes older.
A comparison gives each a page of its own. In the simulator, a repair after one such row read 2.4 MB of 91, or 9.4 MB after a major compaction. Beyond 16 partitions in one file the common minimum falls, and the digests of the windows take over.

## One change of the record

| Option | Verdict |
|---|---|
| Publish only `repaired_version`, and the horizon rarely | A disk that was rolled back into the repair would have the expected fence. That evidence needs a second version after the comparison |
| Publish the next horizon with the previous outcome | Exact, but saves one change of four |
| Overlap three consecutive repairs | Chosen. Each step keeps its order, so the safety argument is unchanged. The state is in memory, and any other change of the record or a restart discards it |

The horizon then lags by three hours, so tables with a grace period under 30 hours keep four changes. The cluster simulator's tables have short ones, and only `RepairChainTest` runs the overlap.

## Results

`python -m tools.bench.model repair repair-difference --schema positions untuned --rows N`, in MB/s for each core, before and after. They are single runs on four cores of a busy machine,
on which the old rate at 20 million rows was under half of its usual 11. `untuned` has a tenth of the rows.

| Rows | Equal, `positions` | One in a million, `positions` | Equal, `untuned` | One in a million, `untuned` |
|---|---|---|---|---|
| 2 million | 11.3; 1,595 | 9.3; 103 | 5.8; 120 | 3.5; 29 |
| 20 million | 5.2; 16,533 | 4.2; 715 | 4.6; 53 | 3.2; 17 |

Equal replicas of `positions` took 0.03 CPU-s at both sizes. Most of the gain on `untuned` is that each replica is scanned once and by column.

Hashing takes 3.5% of a flush and 8.5% of a compaction that merges every row; the outliers take 0.3% of a write to a memtable. Those are shares in `perf` of `sstable_benchmark`, since alternate runs varied by more than that.

## What stands in the way

- Tables with overwrites are scanned unless their replicas have compacted alike. The merge of rows that conflict is most of that time.
- A catch-up with many missed rows, of which over 16 are far older than the rest, still compares everything since then: nearly all buckets differ. It needs differing ranges that are also narrow in time.
- `repair-difference` is mostly the boot of a node, at the smaller size.
- A window with a large file that spans windows, or of a table whose window was altered, makes all windows be scanned.
