# What is known about each gain

**Problem.** Each gain should have its effect alone, from three alternating runs, and its cost elsewhere. The entries are scattered, and many do not have
both. This is their index. [The benchmark entry](benchmarks.md#the-final-commit-against-the-baseline) compares their sum with the baseline.

Each change was timed against its predecessor, not against the baseline. "Loaded" is a load average of 70 to 250, where the binaries often ran at the same time
instead of alternately. The percentages compare medians.

| Change | Alone | Runs | Cost elsewhere |
|---|---|---|---|
| **[Write path](write-path-speed.md)** | | | |
| Batched calls, and the frame cache | **Only together:** 49% less CPU | 3, loaded | A round trip more for a write that must wait |
| Token hash index in the memtable | 15% less | **1**, loaded | New partitions were a sixth slower in [an earlier trial](memtable-layout.md) |
| Pending writes stay encoded | **Only with** the index and huge pages | | **Not stated** |
| Row bodies are copied | 24% less | 3, loaded | 7 bytes for each further row of a mutation |
| `RWF_DSYNC` | **Not measured** | | **Not stated** |
| **[Sustained writes](sustained-writes.md)** | | | |
| Paced flushes | The worst 10 s cost 37% less | **1**, loaded | 10% fewer rows in that run |
| Row slices | Compaction 49% less, flush 39% | 3, loaded | A wasted attempt for irregular rows, **not measured** |
| Integer encoder | Compaction 17% less | 3, loaded | Files grow by 0.05% |
| Queued inserts, replica index, one reservation; admission cache, one buffer, one frame | **Only in two groups:** 12% less, with the two rows above, and 10% | **1**, loaded | A retry decodes its mutation; **otherwise not stated** |
| Time slices of 1 ms | 8% less | 3, idle | Timers and background tasks wait up to 1 ms |
| **[Reads](read-path-speed.md)** | | | |
| Encoded rows | 1,000 rows 58% less | 3, loaded | Repair encodes and decodes once more, **not measured** |
| Clustering bounds | Uncached 1 KiB rows 66% less | 3, loaded | None on a cached latest position |
| Stack buffer; encoding from columns | 14% less; 18% | 3; 4, loaded | **Not stated** |
| Caching on the second miss | Uncached 18% less | 4, loaded | A block that is used again is read twice |
| **[Data path](data-path-gaps.md)** | | | |
| Drawn merge threshold | Level compaction; **no gain in latency shown** | **1**, loaded | 2.7 runs in a tier instead of 2.5 |
| Allocation cache | 9% less | 3, loaded | The same 4 MiB as the frame cache |
| Prefetching after the sync; in batches | 6% less; 7% | 3, loaded | **Not stated** |
| Joining a batch's rows; freeing them early | None; 9% less | 3, loaded | **Not stated** |
| One sync for a large frame | 25% more blobs/s in short runs, none in long ones | 3 each, loaded | A p99 of 239-348 ms instead of 162-185 |
| Unpacking with constant shifts | An uncached block 26% less | 3, loaded | None in compaction |
| **[Large clusters](write-batching.md)** | | | |
| Direct I/O for the log | Routed peak 90% more | **1**, idle | 6% more CPU at the reference load |
| Paced sends | Unrouted peak 26% more | 3 paired seconds, idle | None at the routed peak or the reference load |
| Direct connections; ring tokens | 17% more; 32% less CPU with the Java driver | **1** each, idle | More sockets |
| [Replica groups](replica-groups.md); the memtable scan | **Not timed alone** | | Fewer rebuild sources |
| [Five changes of the catch-up](catch-up-by-files.md) | Each against its predecessor, two together | 1 to 6, idle | Duplicate rows until a compaction |
| **Moves** | | | |
| [Seven changes of the scale-out](scale-out-speed.md) | **Only together:** 1.2 s instead of 2.0 | 3, idle | Five times the worst p99 |
| [Pacing](stream-pacing.md) | A worst p99 of 7 ms instead of 20 | **1**, idle | A third more time |
| Log zeros after boot; memtable batches of 64 KiB | A start in 0.2 s; **not measured** | | **Not stated** |
| [Five changes of the pacer, the eviction and the slots](time-to-relief.md) | **Only together:** 4.3 s instead of 6.3 | 3, idle | A p99 that is 1.4 times as high, and 4 times with cold files |
| [Three changes for a dead replica](latency-under-faults.md) | **Only together**, and with paced flushes | **1 and 2**, idle | A skipped replica must catch up, **not measured** |
| [Rebuild](rebuild-speed.md): comparing columns; reading ahead | 38% less time; 11% | **1 or 2**, idle | 8 MiB of buffers for each copy |
