# Memtable: encoded rows in an arena, under two-level sorted arrays

## Problem

A shard has hundreds of memtables, most of them small, and a write goes to a random one, so its cost is cache misses. One
partition can also take millions of rows in either order, and a stream must survive concurrent writes. A `Row` object of six
cells takes over 600 bytes, which would make flushes seven times smaller for the same memory.

## Design

Rows are kept in the wire encoding in an arena: 86 bytes for a GPS row, with its index. Partitions, and the rows of each, are in a
`SortedSequence`: an array of leaves of up to 256 elements. A stream keeps only its key between chunks.

Merging on every update would re-encode a whole collection for each added element, which is quadratic. An update is instead a
record that links to the older ones, and the chain is merged when the updates outweigh its oldest record.

## Options

`sstable_benchmark`, a million writes, ns for each write including destruction, three alternating runs on a shared EPYC machine.

| Variant | One partition, ascending | 50,000 partitions in 100 memtables, ascending | The same, descending | A new partition for each write |
|---|---|---|---|---|
| Sorted arrays only | 81-84 | 341-580 | 447-612 | 515-587 |
| **With the least and greatest 16-byte key prefix in the partition** | 80-84 | 320-395 | 325-372 | 560-640 |
| With prefixes and a hash table from token to partition | 83-84 | 362-445 | 370-403 | 664-751 |

The profile of the first variant had 46% in finding the row's position: even an append read the leaf and then the previous row's
key in the arena, two dependent misses. The prefixes decide an append without either, for 32 bytes in each partition.

The hash table was expected to remove the 28% spent in the partition search. It gained nothing measurable, and slowed new
partitions by a sixth, so it was dropped.
