# What the simulator models

## Problem

Thousands of whole-cluster seeds must be cheap, and a seed should fail if the code relies on more than POSIX and TCP
promise.

## Decisions

- **Steps.** Each step picks a random runnable executor, then a random non-empty queue of it. Time advances only
  when nothing is runnable, so tests can assert exact durations. The cost is that CPU work takes no time: a hop
  between shards always beats a disk access, unless the test pauses the process. A step takes 81-86 ns with 256
  timers (`runtime_benchmark`, three runs), about 12 million steps per second.
- **File contents.** One copy and an undo log, not a durable and a volatile copy, so that an append costs no extra
  memory and a sync copies nothing. A power loss reverts each sector, and independently the size, to an earlier
  version. It keeps 0, 20, 50, 90 or 100% of the changes: with a fixed 50% a large write would never survive whole.
- **Syncs** cover only what had taken effect when they started. After a failed sync the data stays readable, but no
  later sync makes it durable, as in Linux.
- **Names.** Each unsynced change survives independently, which is weaker than ext4. A rename within a directory is
  atomic. Across directories a power loss can leave both names.
- **Crashes.** The tasks of a crashed process keep running with failing I/O. Destroying suspended coroutines was
  rejected, because no production code could then assume that a started task ends.
- **Network.** A connection is two pipes of 64 to 256 KiB with random latency and short reads. A blocked link delays
  bytes and loses none. Bandwidth is limited only by the pipe size and the latency.

The same contract tests run on the simulated and the real file system, transport, executor and RPC.
