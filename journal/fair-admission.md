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

## What remains

- A shard does not see saturated replicas on other nodes, and the flush signal has only a unit test.
- An open-loop client that overloads the cluster is slowed for 5 s before it is refused. At twice the peak on three cores, 81% of the peak succeeded, but the load generator fell 5 s behind.
