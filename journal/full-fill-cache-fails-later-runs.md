# A fill cache that did not fit failed every later run

O93. A developer saw 13 of 15 runs of the scale model end with an error, four after their measurement and nine before it ([the series](relief-timeline.md#5fd2969)). The messages were not kept.

**Cause.** The harness, and not the product. A copy into `--fill-cache` that filled the disk failed its run, and stayed. Each later run that needed a new copy failed in the same way, before its
measurement. A run that found a complete copy has its data in memory, so it measured everything, and then could not write its figures. The last lines said only `INVALID:error`.

**Reproduction.** Three runs of `relief` on 3 nodes, with `--directory` and `--fill-cache` on a file system of 900 MB:

| Run | Before | After |
|---|---|---|
| 200 MiB, which creates a copy | Passes | Passes |
| 256 MiB, whose copy does not fit | Fails before the measurement, and leaves the disk full | Passes, with a warning |
| 200 MiB again | Fails after the measurement | Passes |

Both kinds of error and their order match that series. Its messages are lost, so this is not proof that it had no other cause.

**Fix.** A failed copy is deleted, and the run goes on without it. A run hands its figures over through shared memory. The message of an error is in the last lines, and in the file of `--json`.

**Test.** `test_bench_model.py::test_a_fill_cache_that_does_not_fit_is_deleted`.
