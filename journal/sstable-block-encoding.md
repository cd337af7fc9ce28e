# SSTable blocks: columns without a schema

## Problem

Every stored byte has to be moved in a scale-out. The target is 10 bytes for a GPS row of 43 raw bytes, including its write
timestamp in microseconds, which alone carries 17 to 23 bits of noise. Storage has no schema, and a latest-position read must
stay cheap.

## Options

Measured with `sstable_benchmark` (200,000 rows of `tabletdb bench`, 400 in each partition), one change at a time against the
chosen design. Medians of three on a shared EPYC machine: sizes are exact, speeds vary by up to 30%. "Latest row" has the index
cached but not the block.

| Variant | Bytes/row | Encode, M rows/s | Scan, M rows/s | Latest row, µs |
|---|---|---|---|---|
| **Chosen** | **8.12** | 7.4 | 12.9 | 11.6 |
| Keys and values as columns under zstd 1, no integer lanes | 22.12 | 3.0 | 4.1 | 82 |
| No decimal detection (floats as integer bits, or zstd) | 16.28 | 4.1 | 10.4 | 19.7 |
| No deltas (frame of reference only) | 13.67 | 7.9 | 12.4 | 11.7 |
| No exceptions in the bit packing | 8.50 | 7.8 | 13.4 | 11.8 |
| Blocks of 8 KiB instead of 32 KiB | 9.10 | 5.1 | 11.4 | 5.0 |
| Blocks of 128 KiB | 7.92 | 8.9 | 13.7 | 29.0 |

- Decimal detection halves the size. Its correction column replaces a list of special cases: NaN, -0.0, a product such as
  `n * 0.1` that is one bit off, and an integer mistaken for a float all round-trip through it, and it takes 2 bytes a block when
  every value is exact. Full-precision doubles miss the target; the third row approximates them.
- Exceptions gain only 0.4 bytes here, because most blocks hold one partition. They are there for blocks of many small
  partitions, where every boundary is a jump in every column.
- 32 KiB is the compromise: 8 KiB leaves little margin (random arrival times add 0.6 bytes), and 128 KiB gains 2% for 2.5 times
  the cost of an uncached read.

**LZ4 or zstd**, for what is not numeric. One run on 32 KiB: size, then µs to compress and to decompress.

| Data | LZ4 | zstd 1 |
|---|---|---|
| JSON events | 28%, 15, 4 | 17%, 41, 20 |
| Hexadecimal text | 95%, 29, 4 | 50%, 29, 18 |
| Random | 100%, 2, - | 100%, 18, - |

zstd leaves 40-47% fewer bytes for 15 µs more on an uncached read, so it is the only compressor. The cost is 18 µs wasted on each
block of random blobs, which then stays raw.

**Caching decoded blocks** pays: the latest row takes 1.3 µs instead of 12. A decoded block stays in columns, 56 bytes a row;
`Row` objects, at over 600 bytes, are built only for the rows that a read returns.

**Allocator.** A scan allocates one cell vector for each row: 93-108 ns a row with glibc, 75-84 with mimalloc. Linking
conda-forge's mimalloc changed nothing at first, because that build exports no `malloc`; a program has to include
`mimalloc-new-delete.h`.

## What went wrong

- The base of the bit packing was the least value near the median of a 24-value sample. When that median was off centre, uniform
  4-bit values took 4.96 bits. Trying a second base from a window twice as wide brought that under 4.2, but made the GPS rows
  larger (8.13 to 8.16), because a value just below the base was priced as a 64-bit exception. Pricing it by its magnitude gave 8.12.
- Read-ahead first judged "sequential" by adjacency to the read buffer. The read of the footer then made a point read of the last
  block look sequential (74 KB instead of 41), and scans read up to 20% of the file twice. It now follows consecutive blocks, and
  keeps the overlap of two reads.

## Not built

Each piece repeats the static cells, instead of pointing to the partition's first block. That keeps a reversed `LIMIT 1` read at
one block and every block readable alone; blocks grow with the static cells, so the repetition is about an eighth at most.
Entropy coding of the residuals and SIMD unpacking were not tried.
