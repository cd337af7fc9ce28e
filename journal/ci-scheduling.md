# One scheduler for all of CI

**Problem.** `.ci/run` took 45 to 54 minutes on 32 cores, and four submissions in a row were lost to it.

- Its steps ran in sequence and each ended in a tail. The ASan build started last, and the first failure ended the run.
- Eight pytest workers had four cores each on average, but none was pinned, and the mutants compiled with 32 jobs beside them.
- Nothing but objects was cached. The mutants were built one after another, in a second build tree.
- A failure showed `assert 1 == 0`, and its cause was hundreds of lines further down.

The manual is [docs/testing/ci.md](../docs/testing/ci.md). All figures below are from samples on three or four cores of a busy
32-core Xeon VM at 2.1 GHz. No whole run had been made when they were written.

## The tool

| Option | Why it lost |
|---|---|
| CTest with `PROCESSORS`, `PROCESSOR_AFFINITY`, `COST` and fixtures | Its list of tests is fixed before it starts, so one run cannot build, discover and test. It allocates whole cores, measures no CPU time, and leaves detached nodes |
| Make or Ninja with a jobserver | A token is no particular core, so nothing is pinned |
| A fixed split of the cores between a build and the tests | Each side idles during the other's tail, and the right split differs between a cold and a warm run |
| **A scheduler in Python, with jobs that generate jobs** | Chosen |

These were rejected by reading; only the last was built.

**Builds.** A running Ninja cannot give cores back. So each object is a job that runs Ninja's command for it, which fills
ccache, and deletes the output. Ninja then gets only hits. With a warm cache, the release build took 54 CPU seconds, 34 of them in that last step.

**CPU time.** Nodes detach, so a supervisor adopts them and reads `getrusage`. That misses the processes which the kernel kills with
a PID namespace, so `/proc` is also sampled each second. Control groups would be exact, but need root.

## Cores for tests on real processes

Most release tests use about half a core: 215 jobs used 1,249 CPU seconds in 2,618 s. Four cores for each is eight times too much.

| Trial | Result |
|---|---|
| Release, 0.5 cores for each test, eight tests on four cores | 874 of 875 tests passed. `test_peak_memory[batch_many_json_inserts]` has one busy thread, got a quarter of a core, and timed out. So the minimum is one core, and the reservation is 1.5 times the mean |
| ASan, one core for each test, on four cores | `test_kill_of_every_node_during_scale_out` failed in its fill although it soon had all four cores. So the mean does not describe a test that saturates its cluster, and such tests have a fixed number of their own cores |
| ASan, `test_node_abort_fails_demo_and_leaves_only_logs` on four cores of its own | It passed after 271 s, with a limit of 300 s, since it waits for the whole fill. It has a fixed number too |
| Sharing four or eight cores, in a simulation of the scheduler on 32 cores with the measured times | 96% and 97% of the slots were in use. Eight leaves more room for a burst |
| Starting all cluster tests before the simulated ones, in that simulation | No gain over longest first |

One private core for each light test was not tried. It would isolate them fully, but no two threads of a cluster would run at once.

Under ASan, 15 tests took 1.5 to 3.2 times the CPU time and 3.5 to 8.9 times the memory of the release build.

The first `costs.tsv` is partly estimated. The trials saturated their cores, so their wall times were cut by up to half, which raises the
reservations. Compile times come from Ninja's logs, and the compilers' memory is a guess. `make costs` replaces these rows.

**The disk.** A sync of 500 MiB delayed another file's `fsync` from 0.5 ms to 296 ms, and the release link alone writes 3 GB. So tests on real processes
start after all links, and only simulated tests overlap with those. They write about 13 MB/s each. Putting their data on tmpfs would remove
the disk as a cause of failures, but no cluster test would then run on a real file system.

**Addresses.** A stopped cluster could [lose its address prefix](local-clusters-share-addresses.md) to another test. Each job now has its own network
namespace. The driver and monitoring tests, the demo and the differential test do not, since the JVMs and Chromium were not tried without a network interface.

## The first whole run

It took 1,635 s on 32 Xeon cores, against 2,745 to 3,240 s before. It was nearly cold: an edit of `runtime.h` had invalidated most objects and all results of clang-tidy, but ccache had a part of the objects from other builds.
It found three failures among 7,341 jobs and tests, all bugs of new tests. The jobs reserved 713 core-minutes and used 513, so 22 minutes is the floor for those reservations.

For four minutes only six jobs ran. A compile job of the fuzz preset had no measurement, so it got six times the memory of the release job, and the first job that lacks memory blocks all later ones.
The table of costs now has that run's measurements.

## CPU time

| Change | Gain by itself |
|---|---|
| A cache for clang-tidy | A file takes 4 to 17 s, and there are 693. Listing the inputs of all takes 33 CPU seconds |
| A cache for the models | `handoff.pml` and its mutants take 164 s, and there are six models |
| A mutant recompiles only the objects that its patch affects, and links them before the release libraries | No second build tree, and the mutants run in parallel. `acknowledge_before_sync` takes 25 s |
| The sanitizer presets build no benchmark, and only the fuzz preset builds the fuzz targets | They are 14% of the release build's compile time |

Controls: a naming violation in a header, and a changed option in `.clang-tidy`, each failed a file that had been cached; a copy of the tree at another path hit the cache.
A patch that only adds a comment was reported as not detected, and an `#error` in a patched header stopped each of the four objects that include it.

Not done:

- **A precompiled header for clang-tidy** saved 2.5 s for each of two files (11.3 to 8.7 s, and 6.2 to 3.8 s). But clang-tidy is the only check
  that compiles every file by itself, and the header would hide a missing `#include`.
- **Unity batches for clang-tidy** hide those too, and an edit would invalidate eight files' results. They were not timed.
- **Unity batches for `src/cql`**, which is a fifth of the release build. Its `using enum` declarations would have to go first.

**A wrong guess.** A second checkout missed ccache for some objects, which looked like a path in the key. ccache had stored none of them, and counted "input file
modified during compilation". Another toolchain was being created then, and its hard links probably changed the headers' `ctime`.
