# An overload could exceed `--shard-memory`

**Found by** `tests/integration/test_write_overload.py` on four cores. Its limit is 512 MiB. Before the read fixes, one run passed with a peak of 490 MiB, and one failed after reaching 509 MiB. With them, two
runs failed at 519 and 520 MiB.

**Cause.** The shares left no margin. The large reads of the last phases add 70 to 100 MiB to a node whose memtables, cache and request queues are all full. It was not established which of their copies take that much.

**Mitigation.** Memtables and the block cache share a quarter of the memory instead of a third. The next run's peak was 464 MiB.

**Cost.** Memtables are flushed from 96 MiB instead of 128 MiB, and the cache is smaller under writes.

## The causes

An independent check on two cores then saw the test pass 2 of 6 times. Six further runs on two cores all failed with `ENOTCONN`, and one of them also reached 544 MiB.

| Cause | Fix |
|---|---|
| Shedding queued up to 4 MiB of refusals for each connection. They count as unsent results, so they held the memory for SELECT | Shedding waits for the client above 16 KiB |
| A result of 16 MiB was copied into the response and into the output buffer, and again when the next small response doubled that buffer | The rows' buffer becomes the response, and is queued as it is. Only a buffer under 1 MiB is appended to |
| A client must read 1 MiB in 2 s while memory is short. But the server had filled its socket with refusals, 23,000 to the MiB | Each recent refusal adds 0.2 ms, up to the general 30 s. A connection with under 32 KiB unsent always has 30 s |
| A pause of the node counted against those timeouts | They are counted in checks |

With all of these the test passed four runs on four cores beside builds. Without the time for refusals, it passed 4 of 6 runs.
Transparent huge pages were a wrong guess: the nodes had none.

A profile of the allocations at a peak of 473 MiB had 411 MiB in use: memtables 87, results 78 (with one copy that was then removed), client frames 44, decoded blocks 49,
expanded mutations 37, their encoded copies 42, and blocks under 16 KiB 37. The program's code takes another 26. So the shares are still no hard cap.

**Tests.** `cql_test Server.UnreadRefusalsDoNotFillTheMemoryForResults` and `Server.PauseOfTheNodeDoesNotDisconnectAClientThatReads`.

**Cost.** A client that floods a node and then stops reading can delay other clients' large reads for up to 30 s instead of 2 s.

## The margin

A run of CI then reached 513 MiB, and five concurrent runs had peaks of 483 to 514. Read snapshots and the repair of whole batches had gained memory that no other share gave up; their part was not profiled.

**Fix.** Memtables and the block cache give up 64 MiB for such copies. Five concurrent runs of the unchanged test had peaks of 425 to 455 MiB.

**Cost.** With the default memory, memtables are flushed from 48 MiB instead of 96, and the cache is half as large. The effect on speed was not measured.
