# Rewrites on a nearly full disk

**Problem.** Write amplification was 3.5 at 90% full and 4.6 on the untuned schema, but 5.0 to 5.6 and 65 just below the write limit. Above 95% a run was rewritten when 1/32 of it had expired or
1/256 was overwritten, whatever that freed of the disk. Each flush with a deletion started a major compaction, and each tombstone a flush.

## The rule

A threshold of 1/32 bounds the dead data of a table that fills the disk to 3% of it. The ordinary threshold of 1/4 gives the same bound if at most an eighth of the files can gain dead data.
So a shard measures that share, and below an eighth it keeps the ordinary thresholds until the write limit is 0.2 points away. A table of 90 daily windows is always in this case,
because one window is written and one expires. A size-tiered table that fills the disk never is, and is treated as before.

Nothing in the metadata tells what a deletion hides. So the first merge is tried, and while merges free less than an eighth of their group, the interval grows fourfold. It does not apply within 0.1 points of the limit,
so a full disk frees space as quickly as before.

| Option | Why it lost |
|---|---|
| Ordinary thresholds for all until the limit is near | A table that fills the disk would stay at 95.8% instead of 93%, where backups lose their pins and no move can arrive |
| Wait for the first refused write | Turns disk work into failed requests |
| Sample the deletions, like overwrites | One partition deletion among 10,000 inserts is missed, and it may hide most of the tablet |

## What it gained

`SmallTableAmplificationTest` runs one size-tiered replica at 95.5% in the simulator, with a flush in each second.

| Writes | Without the rule | With it |
|---|---|---|
| Rows with a TTL, beside a large static table | 14.6 | 4.7 |
| Overwrites, beside that table | 95 | 4.3 |
| Inserts, and one deletion for ten | 150 | 3.9 |

In single runs of `amplification-96`, `positions` went from 5.0 to 3.5, which is its figure at 90%. The untuned schema went from 64 to 5.5, at a mean level of 95.3%; it has 4.5 at 90%.

## What went wrong

The untuned schema first stayed at 18 to 36, and two attempts to grade the thresholds changed little. Then its run at "90%" turned out to peak at 91.3%. The tombstones of its maps stay for `gc_grace_seconds`,
so the table grows by a point in each TTL, and the run at "95.7%" pressed against the write limit, where eager rewrites are all that admits the next write. The model now allows for that growth.
So the 64 and the 5.5 are not from the same tool. A table that does press against the limit had 19 to 36 with the rule.

The first threshold for a merge of deletions was 1/32 of the group. Small groups met it by the rounding of their blocks alone, which gave 5.6 instead of 3.9.
