# Fair admission

**Problem.** Limits and shedding were for each connection, whatever a request cost. Beside a backfill on 256 connections for each node, a live client lost most of its requests.
Any backlog of a second was shed, also after a stall.

## The design

One queue for each shard (`src/cql/admission`); [overload.md](../docs/reference/overload.md) has the rules.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who goes next | The child with the lowest running cost, at four levels. It needs no history, and charges a slow request for its duration | Virtual time |
| The concurrency limit | Follows the shard's busy time, its CPU delay and its memtables | Following latency, as TCP Vegas does: coordinators that share replicas raise each other's baseline, and a slow disk looks like a queue. A quantum for each turn of the event loop: most of a request's work comes milliseconds later, so it oscillates |
| When to shed | After 5 s of waiting, or of a backlog above the share | 1 s: the backlog of a stall of 1 s at 80% of the peak takes 4 s to drain |
| The expanded size of writes | `WriteAdmission` stays, since that size is known only after the evaluation | |

## Results

`tools.bench.model` with three nodes on `nvme` disks, on an idle 32-core EPYC machine, four cases at once on 8 cores each. Old and new alternately, three runs each, without
reading the rows back. The live client offers 30% of its peak, and the other one five times its capacity, for 10 s.

| Figure | Before | After | Target |
|---|---|---|---|
| Backfill: failed requests of the live client | 153,986; 158,964; 165,644 | 0; 0; 0 | 0 |
| Its write p99 over the steady one, median second | 152; 644; 297 | 13; 16; 21 | 2: **missed** |
| Goodput | 0.53; 0.56; 0.46 | 0.61; 0.56; 0.66 | 0.9: **missed** |
| Scan: failed requests | 0; 79,917; 85,457 | 0; 0; 0 | 0 |
| Its write p99 ratio | 24; 25; 15 | 5.5; 5.3; 4.5 | 2: **missed** |
| Its read p99 ratio | 94; 112; 88 | 5.1; 5.5; 5.1 | 2: **missed** |
| Goodput | 0.90; 0.96; 0.93 | 0.99; 1.02; 1.03 | 0.9 |
| CPU for each write at the peak, µs | 27.0; 27.8; 23.7 | 28.9; 26.6; 25.2 | |
| The same at the reference load | 267; 268; 266 | 268; 263; 267 | |
| 30 s at 80% of the peak: failed requests | 236,110; 0; 0 | 0; 25,766; 0 | 0: **missed** |

The runs with failures at 80% were those with the highest measured peak, so the offered rate may have exceeded the sustained capacity. That was not examined.

The live client's p99 beside the backfill is about 20 ms until shedding begins, and 50 to 270 ms afterwards. The backfill's capacity is measured on few connections, but it runs on 256 for each
node, where each request and refusal is nearly a packet of its own. That is the likely cause of both misses; the shedding phase was not profiled apart.

## The floor of the limit

A closed-loop backfill of single rows beside a client at 20% of the peak, on three cores of a busy machine, one run each. Alone, that client's p99 was 1.4 to 2.1 ms. Without a limit it
was 93 ms at a total of 118,000 writes/s, in a run at 25% of the peak.

| Floor | p50, ms | p99, ms | Total writes/s |
|---|---|---|---|
| 1 MiB | 10.0 | 18.5 | 111,000 |
| **512 KiB** | 5.3 | 9.0 | 110,000 |
| 256 KiB | 3.0 | 22.4 | 98,000 |
| 128 KiB | 1.9 | 6.2 | 92,000 |

No floor gives twice the p99. That needs priority after the admission: a scheduling class for clients above their share, carried to the replicas, with batches of its own.

## What failed

- A batch was charged for its mutations, but adjacent rows are merged into one. 30 rows cost as much as 4 writes, against 6 to 16 measured, and the live client starved. Rows are now charged.
  The first guesses, read buffers and a feedback through the contention flag, were changed too and made no difference by themselves.
- A read was charged its bytes once, which gave scans about twice their share. It is now three times.
- A statement that waited for result memory released its cost, so every queued scan started, and the live client's requests failed for 5 s. It now keeps its cost, and a new connection starts with a pessimistic estimate.
- With a mean CPU delay of 200 µs as the sign of saturation, the goodput beside scans was 0.48 and 0.75. The busy time replaced it, together with the change of the read cost.
- Connections that are shed read less often, to save packets. Its gain was not measured.

## Priority after the admission

`Priority::low` is part of a task's context, and of an RPC frame from format version 4. A scheduling class would have made a client's reads background I/O. Write batches have a stream for each priority.

Three nodes on tmpfs, three cases at once on 10 cores each. An experimental build changed its constants every two seconds under one load; each cell has two runs of two such samples. The peaks are from 8 s
on empty tables, so the live client's 30% is more of a core than in the table above. Its steady write p99 was 3.0 to 4.7 ms. No rows were read back.

| Write p99 in ms; goodput | Backfill with 192 batches in flight | Five times the capacity, 256 connections, shed | Scans |
|---|---|---|---|
| Neither change | 33, 22; 0.51, 0.52 | 196, 329; 0.41, 0.43 | 30, 32; 0.63, 0.67 |
| Priority | | 51, 308; 0.34, 0.36 | |
| **Priority, and large reads while shedding** | 12, 11; 0.47, 0.41 | 16, 65; 0.35, 0.35 | 10, 9; 0.45, 0.48 |
| That, with a floor of 4 MiB | 20, 11; 0.43, 0.44 | 25, 696; 0.35, 0.38 | 13, 11; 0.46, 0.49 |
| That, with slices of 100 instead of 250 µs | 12, 10; 0.43, 0.39 | 20, 42; 0.34, 0.35 | 9, 7; 0.45, 0.46 |

The second shed run had 3,575 failed live requests. They were not attributed to a variant, and a backlog of one variant reaches into the next.

`tools.bench.model` as under Results, `ac860f4` and `e0bed7f` alternately. Other changes lie between them, among them scans on the replicas.

| Figure | Before | After |
|---|---|---|
| Backfill: failed requests of the live client | 805; 0; 0 | 0; 0; 0 |
| Its write p99 ratio | 36; 18; 30 | 3.1; 2.8; 3.0 |
| Goodput | 0.47; 0.54; 0.56 | 0.42; 0.42; 0.48 |
| Scan: write p99 ratio | 4.1; 5.5; 8.4 | 1.8; 1.8; 1.6 |
| Its read p99 ratio | 5.4; 5.1; 6.6 | 2.1; 1.7; 1.8 |
| Goodput | 1.02; 0.82; 0.87 | 0.65; 0.63; 0.61 |
| 30 s at 80% of the peak: failed requests | 343,927; 185,021; 205,049 | 99,438; 169,719; 50,056 |

That peak is from the first 10 s on empty tables. The rate probably exceeds the sustained capacity, which was not measured.

The two targets seem to conflict. The live client alone keeps most of a core busy, because a low latency means small batches. Priority was kept, since it takes the loss from the client that exceeds its share.

- At first, a client with waiting requests counted as above its share. The backfill's first 100 ms made the live client wait too, and then nobody was protected. Running and waiting costs are now compared.
- Half of the time for low priority left the live client too little, with a median of hundreds of milliseconds. It is now a fifth.
- A client that was alone protected itself, and then ran with low priority.
- A connection that was shed read 8 KiB at a time, and answered each read with a packet. It now borrows 64 KiB for each turn. The servers sent 21,000 instead of 26,000 packets/s for each core.

## Failures at 80% of the peak

They had two causes. Three nodes on a busy machine ran at 80% of the peak of their first 10 s, with 5% reads, and were profiled.

| | Seconds 2 to 10 | After a minute |
|---|---|---|
| Peak, requests/s | 68,800 | 40,000 to 49,000 |
| Files for each read on a replica | 0.1 to 0.6 | 2.6 |
| Reads, percent of the samples, roughly | 6 | 25 |
| Flushes and compactions, likewise | 7 | 14 |

**The offered rate was above the capacity.** No flush or compaction was behind, and the cores had no idle time. Empty tables have nothing to read or compact. `soak` now takes its peak after 90 s at full load. **It has not run in that form,** so the target is not shown.

**A short backlog was shed.** The first refusals came at a write p99 of 0.56 s. The rule asked how long a connection had been behind, not how far, and 4,000 permits are 0.2 s of work.
Near the peak, any stall takes over 5 s to drain. `ClientInput` now reads a backlog ahead into 16 MiB, which gives its age.

| Rejected, by reasoning | Why |
|---|---|
| The socket's queue length | The receive window closes after a few hundred KB, and the rest is in the client |
| The client's timestamps | Not every driver sends them, and an application can set its own |
| A smaller memory charge for waiting permits | Scans release their cost but keep their frames, so 30,000 could begin |

**The price.** A client that limits its requests in flight to under about 100,000 is never refused, only slowed. The load generator is one. At twice the peak it now waits in its own queue and drops what is 5 s late:
the goodput rose from 0.87 (0.78-0.88) to 0.94 (0.90-0.96), and at five times from 0.78 to 0.96. But the p99, which includes failures, rose from 0.4 and 1.9 s to 5.6 s.

## A slow node among many

On 12 machines at half of their peak, one coordinator lost half of its CPU time to other guests, and its round trips exceeded 100 ms. It shed 0.7% of the cluster's writes, with idle time on its shards, and eight equal clients had
a p99 of either 0.8 or 5 s there. By the code, the stolen time counted as saturation, and so did background work that filled the idle time. With several clients the limit then fell to 120 writes in all, or 1,200 a second, and whoever had a backlog got low priority.

A shard is now saturated only above 90% busy with 65% in the foreground, system calls included. The floor is 60 writes for each client. The CPU delay counts only while the requests are large: without it, the p99 in
`ConcurrentScansDelayAnotherClientLittle` rose to 986 ms, against a limit of 600.

**One machine did not reproduce the failure,** with eight clients, syncs of 15 to 30 ms, and a real-time process that took half of one node's core: both versions served every request. So the cause is inferred, and has only unit tests.

## Where the capacity goes beside a backfill

The cores are 94 to 97% busy, so neither idle time nor the floor is the main loss. The live client at 30% of its peak takes 75 to 80% of the cores when it is alone, at 1.6 packets and 0.6 syncs for each request, and priority kept its batches that small.
Refusing four times the capacity takes another 12 to 17%, mostly in the kernel, and no class was charged for that. This also explains the 3,575 failed live requests, which came back in one of these trials: the live client fell behind, lost its protection after 2 s, and was shed.

Paired trials on a busy machine, with the constants changed every 2 s; the median of three to six samples. The backfill's peak was about 16,500 batches/s.

| Closed-loop backfill | Its batches/s | Live p50; p99, ms |
|---|---|---|
| Before | 4,300 | 3.6; 12.1 |
| **A low slice whenever the other tasks have drained** | 5,600 | 5.1; 12.6 |
| That, with a floor of 2 MiB | 6,000 | 8.1; 16.4 |
| That, with slices of 500 µs | 6,200 | 12.4; 26.3 |
| That, with slices of 1 ms, and background slices that are not preempted | 8,900 | 14.2; 22.8 |

| Backfill that is shed; each row adds to the one above | Its batches/s | Live p50; p99, ms |
|---|---|---|
| Its connections read every 260 instead of 52 ms (in another trial, 1,600 against 860 batches/s) | 1,200 | 6.1; 26.2 |
| Its responses are written with low priority | 1,300 | 5.7; 19.1 |
| Low priority pays for its system calls | 1,300 | 4.6; 15.0 |
| **The slice after a drain** | 1,500 | 7.7; 16.2 |
| Two such slices | 2,000 | 8.7; 15.9 |

Goodput and latency trade against each other along one curve: a write passes five stages, and each waits for a cycle that is long enough to form batches. No point reaches both targets.

`b976fda` and `202851d` alternately on an idle machine, as under Results, with every row read back. No live request failed.

| Figure | Before | After |
|---|---|---|
| Backfill: goodput | 0.38; 0.41; 0.37 | 0.41; 0.45; 0.48 |
| Its write p99 ratio, median second | 11.8; 4.0; 21.9 | 3.8; 3.1; 2.7 |
| Worst second against worst | 31; 31; 49 | 24; 26; 31 |
| Scans: goodput | 0.51; 0.57; 0.48 | 0.66; 0.69; 0.68 |
| Its write p99 ratio, median second | 1.2 (with twice the steady p99); 2.2; 2.3 | 3.1; 2.8; 2.9 |
| Worst second against worst | 6; 8; 21 | 18; 13; 18 |

Over the peaks after the event, the goodput is 0.46 to 0.53 and 0.62 to 0.65, so the growth of the data explains little here.

## Stalled reads, and scans that wait

A read is charged an estimate until its first round ends, so 32 reads of a new connection that waited for a tablet without a quorum filled the limit. When no request of a flow makes progress for 250 ms on a shard with an unreduced limit, their estimates now stop counting.
A scan that waits for a further turn has the page timeout as its deadline, and shedding looks at every waiter.

## Why the goodput stays near a half

Three nodes on `nvme` disks, with the clients and the disks on three further cores of a busy machine. An experimental build summed the time of each kind of slice, and changed its constants every 2.3 s under one load. No rows were read back.

| Percent of a core | Normal priority | Low priority | Flush and compaction | System calls between slices |
|---|---|---|---|---|
| The live client's peak | 55 | | 21 | 15 |
| So 30% of it would take | 17 | | 6 | 5 |
| The backfill's peak | 61 | | 21 | 14 |
| The live client alone at 30%, without the calls that sleep | 33 | | 8 | 8 |
| Beside the backfill, which gets 0.19 of its peak | 35 | 16 | 19 | 28 |
| The same while it is shed, and gets 0.13 | 34 | 14 | 16 | 27 |
| Beside scans, which get 0.35 | 35 | 29 | 8 | 19 |

**The live client takes twice its nominal time, whatever the size of its batches.** Its peak is measured in the first 10 s of empty tables. Under a constant load that rate falls from 178,000 to 91,000 in 16 s, while writes alone
still reach 139,000. The difference is the 5% of reads: one costs 190 µs by then, even of the latest row, because it decodes a block of each file that has the partition. That profile is flat but for `decode_integers`, with 12%.
Compactions, which the peaks hardly contain, take another 10%.

**So the ceiling is about 0.75, and 0.83 beside scans.** It follows from the live client's 35% and 9% of background work, and from the 15% and 12% of system calls at best.
The rest of the loss is packets. The backfill has one for each request and response on its 256 connections, and each read of a full socket makes the sender transmit, on this machine in the reader's time.

| Backfill that is not shed yet; two samples each | Its share of its peak | Live p99, ms |
|---|---|---|
| Before | 0.19; 0.17 | 9.0; 10.0 |
| Low priority may run 512 KiB beside the others | 0.23; 0.17 | 12.8; 14.2 |
| 1 MiB | 0.27; 0.17 | 13.6; 21.8 |
| That, with at most 6 submissions in a low slice | 0.27; 0.19 | 14.4; 17.0 |
| That, with low batches of 16 KiB instead | 0.25; 0.20 | 13.9; 17.0 |
| 1 MiB, and normal priority runs first, after 250 µs of all other work | 0.12; 0.16 | 6.4; 6.7 |

The last variant with 400 µs to 2 ms, also beside scans, only moved along the same curve: a period of 1 ms saved 7 points of system calls, and doubled the p99. None of these was kept.

**Two losses were not on that curve,** both while the backfill is shed. The live client's latency is then 9 ms, so its own running requests fill the limit of 512 KiB, and the backfill runs one request at a time. And each response and each group of refusals was a packet.

| Backfill that is shed; five samples each | Its share of its peak | Mean | Mean live p99, ms |
|---|---|---|---|
| Before | 0.07; 0.09; 0.10; 0.20; 0.17 | 0.13 | 17.3 |
| Low priority may run 256 KiB beside the others | 0.09; 0.05; 0.21; 0.19; 0.13 | 0.13 | 16.4 |
| That, and its responses wait for an eighth of its queue time | 0.10; 0.14; 0.20; 0.20; 0.19 | 0.17 | 15.6 |
| **That, with 384 KiB** | 0.14; 0.09; 0.26; 0.20; 0.22 | 0.18 | 16.7 |

Neither gains much alone. In another trial the waiting responses alone cut the system calls from 29 to 25%, and left the share at 0.14, since the limit held it there.

Whole runs of `backfill`, with every row read back, exist only for an earlier variant with 1 MiB: a goodput of 0.53 and 0.47, against 0.47 and 0.42 for `b12bf5ae`, without a failed live request. The machine was noisy.
That variant raised the live p99 before the shedding from about 9 to 12-16 ms, which is why the value is 384 KiB. **The final value has only the paired trials,** and none beside scans, where 1 MiB gained nothing.
Two later pairs of whole runs shared their cores with other work, and measured peaks from 29,000 to 81,000, so they show no difference: 0.45 and 0.54 with the final value, and 0.62 and 0.41 with `b12bf5ae`.
Every row was read back. The second run of `b12bf5ae` failed 30,926 live requests, and the other three none.

The search for expired waiters took 1.0 to 1.3% of the samples, with 4,000 waiters every 20 ms. It now runs only when the earliest deadline has passed.

## What remains

- A goodput of 0.9 needs reads that cost far less on tables with several files, besides all of the above.
- A shard does not see saturated replicas on other nodes, and the flush signal has only a unit test.
- The worst second beside another client, probably its first, before it has low priority.
- A scan evaluates for up to 10 ms without yielding, which only tables with static cells need. That probably sets the p99 beside scans; a shorter slice was not tried.
- Stalled reads still hold at least 128 KiB of the memory for results each. By reading, about 150 of them exhaust it.
- A shard runs at most 2,000 writes, which is 4,000 a second at a latency of 500 ms.
