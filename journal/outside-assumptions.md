# What the code assumes of Linux, S3 and the CQL protocol

## Problem

The simulator and the mocks implement our own reading of these systems, so they cannot show that the reading is wrong.
This audit compared the code with their documents and with real servers. etcd is not covered here.

| Source | Used for |
|---|---|
| liburing's `io_uring_enter(2)` and `io_uring_setup(2)` | Errors and overflow of the ring |
| The S3 API reference, as shipped in botocore; MinIO's issue tracker | S3 |
| A local MinIO. Nothing ran against AWS | S3 experiments |
| Cassandra's `native_protocol_v4.spec`, `ExecuteMessage` and `db.marshal` types | The protocol |
| The source of the Python 3.30, Node.js 4.10 and gocql 2.2 drivers | Prepared statements |

"Read" below means that only the code was compared with the known behavior. No power was cut and no real device failed.

## Linux

| Assumption | Check | Verdict |
|---|---|---|
| Short reads, writes and sends | Read | Holds: each loops, and a write of 0 bytes is an error |
| `EINTR`, `EAGAIN`, `EBUSY` from `io_uring_enter` | Manual | Holds: the requests stay queued |
| `EINTR`, `EAGAIN`, `ECANCELED` as the result of a file operation | Read | Safe: an I/O error, never a success |
| Completion queue overflow | Manual, `ConcurrentOperationsCanExceedTheRingSize` | Holds, and the multishot poll is armed again |
| The kernel never drops a completion | Manual | **Fixed.** Without memory it does, and the task waited forever. The process now aborts and says why. It reads the ring's overflow counter, because a call that submits returns its count instead of `EBADR`. The test raises that counter; no kernel was made to drop one |
| Buffers outlive cancellation | Read | Holds: only `connect` is cancelled, and it awaits its own completion |
| A failed sync is not retried | Read | Holds for the log, manifest, SSTables and saved records. `sync_file_range` consumes the error, and `FileOutput` remembers it |
| Page cache of a killed process | Read | Holds: the last frame is written again and synced, which also covers pages that a failed sync left clean |
| Directory syncs after create, rename and link | Read | Holds |
| Parents of the data directory | Read | **Fixed.** The server command created them without syncs, and only the last was synced |
| Unwritten extents under `RWF_DSYNC` | Read | Holds: a data sync includes the metadata that reading the data needs |
| `O_DIRECT` alignment | `open(2)` | Holds: the log writes whole 4 KiB blocks from aligned memory, and uses the page cache after `EINVAL` |
| `O_DIRECT` alone is not durable | `open(2)` | Holds: the descriptor also has `O_DSYNC` |
| Direct and buffered writes to one log segment | Read | Holds: one operation runs at a time, and each buffered write of a header or frame is synced before the next direct one |
| The loop's cached time is not before the arrival of a message | Read | Holds: it is read after completions are reaped and between tasks. The bounds of cluster time depend on that |
| A torn sector beside acknowledged frames | Read | **Assumed.** Frames are not aligned, so a write rewrites the end of the previous frame with the same bytes. Any mix of old and new sectors is safe; a device that destroys a sector on power loss is not. Padding would cost up to 4 KiB for each sync, in logs as small as 2 MiB |
| `EMFILE` on accept | 50 connections to a node with 5 spare descriptors | Holds: 40 ms of CPU in 3 s, and it serves afterwards. It logs nothing for the accept |
| `SIGPIPE` | Read | Holds: `MSG_NOSIGNAL`, blocked in every thread, and ignored |

## S3

| Assumption | Check | Verdict |
|---|---|---|
| Parts of at least 5 MiB, at most 10,000 | Read | Holds: 8 MiB, and more for a larger object |
| Status 200 with an error or invalid XML | Reference, scripted tests | Holds for completions and listings |
| Paged listings | MinIO | Holds |
| 1,000 keys and per-key errors of `DeleteObjects` | Read | Not used |
| A repeated completion; one that takes over 30 s | Read | Safe: the upload fails and is repeated |
| A repeated `DELETE` | Read | **Fixed**, see below |
| ETags under SSE-KMS; session tokens; the prefix `a%b~+ *(x)?#` | A backup and restore of 14 MiB in two parts, with MinIO's KMS and STS | Holds: ETags are opaque, and `Content-MD5` verifies |
| Expiry of a session token | A rewritten file and a mock server | **Fixed.** The files are read again before a request, at most once a second. Reading them only after a 403 would fail one command for each expiry |
| Clock skew | Read | The job waits and quotes the server's 403. **Fixed** for deletion markers, see below |
| Wrong region | MinIO, scripted 301 | Refused. **Changed**: the message now names the bucket's region |
| Abandoned multipart uploads | Reference, MinIO | **Fixed**, see below |
| A deletion frees space | Reference | Not with bucket versioning; now in the manual |
| An object does not change between range reads | Read | **Fixed.** A large pending manifest can. After a wrong checksum the reader compares the header, and starts again if that has changed |
| A lifecycle rule selects by `Prefix`, `Tag`, size or `And`, and acts by `Days` or `Date` | Reference | Holds. A size filter counts as a match, which at worst uploads files again |
| Without the permission to read the rules, any object's `x-amz-expiration` shows them | Reference | **Fixed.** Not under a size filter: an uploader could reuse an object that the leader refused. All nodes now sample the same smallest and largest object |
| Status 200 for `?lifecycle` carries a configuration | Read, scripted test | **Fixed.** Any other body counted as "no rule" |
| A listing continues after its earlier keys are deleted | Read | Assumed. A skipped key is only left for the next deletion |

**`DELETE` is not idempotent over time.** A deletion keeps its marker after a failed request, because the store may still apply
it. But the store client and libcurl both repeated the request and reported the second answer. The marker ended, a backup
could upload the file again, and the first request could then remove it from a complete backup. Now neither repeats a `DELETE`
that has no answer, or has 502 or 504.

**Abandoned uploads.** The manual left them to a lifecycle rule. They also arose without a crash, because the one abort is sent
when the store has just failed. Aborting a key's other uploads before each upload was rejected: two nodes that hold the same file
would abort each other. Each backup and deletion now lists the location's uploads at its end. MinIO lists only one key or the whole bucket,
so the test on MinIO uses an empty prefix, and paging and prefixes are scripted.

## etcd since 0.1.0

The client changed in one point: etcd 3.6 has no `error` field in a failure. That agrees with etcd's own account (etcd-io/website pull request 1110).
A start now also watches the heartbeat key from a past revision. A compacted or future revision ends that watch, which refuses the peer's records.

## Protocol v4

Every request, response, flag, error body and type id was compared with the specification. Raw frames checked invalid UTF-8, the
consistency levels, booleans other than 1, padded varints, negative lengths in tuples and lists, unsorted sets and a selector of 70 KB.

| Mismatch | Result |
|---|---|
| Rows without metadata after a schema change | **Fixed**, see below |
| A `[bytes]` with a length below -2 was an error, not null | **Fixed** |
| The tracing flag failed requests that must ignore it | **Fixed** |
| `''` was not the empty `timestamp` or `inet` | **Fixed** |
| Bound values after a table is created again with other types of the same width | **Open**, see below |
| Bytes after a request's last field are an error | Kept: stricter, and no tested driver sends any |
| A negative default timestamp, and a bound `time` beyond one day, are accepted | Kept |
| A warning must precede a custom payload in the body | No mismatch: it is inserted last, at the front |
| `THROW_ON_OVERLOAD` is ignored; `'now'` is no timestamp literal | Kept |

**Stale result columns.** The server answered `Unprepared` after a change of the columns, but only until *any* client prepared the
text again. After `DROP speed` and `ADD fuel`, another client's `SELECT *` got rows without metadata, and would read fuel as speed. Cassandra has the same
fault in v4, and added a metadata id in v5. Options:

1. Put the columns in the statement id. The Node.js driver would prepare and retry the old id without end.
2. Skip the metadata only for a table that never changed. A node that is behind cannot know that.
3. Always send it for an `EXECUTE`. This departs from the specification, but Cassandra also sends it when it sees a difference, so
   drivers handle it. It costs the names in each response.

We use 3. Bound values have no such remedy, as an `EXECUTE` carries no types: only option 1 would stop a client that still
writes an `int` into what is now a `float`.

## Defaults

**A stalled frame.** A frame reserved its whole size on its header, and one of 16 MiB is the shard's whole budget. Another client's
large write waited 29 s in the simulator. Charging only received bytes can deadlock when several frames are half received. A shorter
timeout alone still blocks, and disconnects slow clients. Now received bytes are charged to a second budget for which nobody waits, and a frame
reserves its whole size only when it is complete or that budget is exhausted. Such a frame gets `Overloaded` if it takes 2 s for 1 MiB while others wait.
One stalled client causes no wait, and each that stalls beyond the second budget causes 2 s. The cost is up to 16 MiB more for each shard, and one copy.

**A drop that timed out.** The retry with `IF EXISTS` succeeded without a fence. So did `CREATE TABLE` of the same name, after which a
cut-off quorum could acknowledge writes to the old table. Fencing every dropped table of the name each time needs no state, but
its replication factor is gone, and the name would fail during every later outage. Now the statement first stores the table's weakest
tablet under `tabletdb/unfenced_tables/`, and erases it after the fence. That is one listing for each `DROP`, `TRUNCATE` and `CREATE TABLE`, and two
transactions for each dropped table. `metadata rebuild` writes a key for each dropped table that some node reports as live, or for all of them if it
skips a node. The tablets are then unknown, so that key needs every node. A restore fences such tables once it holds their names.

**Errors that drivers retry.** With default settings, and for a statement that is not marked idempotent:

| Driver | `Unavailable` | `Overloaded` | `WriteTimeout` of type `BATCH_LOG` | Lost connection |
|---|---|---|---|---|
| Python 3.30 | Retries | Retries | Retries | Retries |
| Node.js 4.10, Java 4, Rust | Retries | No | No | No |
| gocql 2.2 | No | No | No | No |

Three answers were unsafe: `Overloaded` when only some disks were full; `BATCH_LOG`, whose entry can still be replayed; and `Unavailable` from a
schema statement that lost etcd after its first transaction. The last is now `WriteTimeout`. For the other two the options were:

1. `WriteTimeout` whenever a replica may have the write. Disks never fill at the same instant, so a full cluster would hardly ever say `Overloaded`.
2. Derive list positions and UUIDs from the client's timestamp, which makes every retry idempotent. Two clients that append the same value in
   one microsecond would then lose an acknowledged element.
3. Option 1 only for a request that used its `ValueGenerator` or read a list.

We use 3, and such a logged batch has write type `SIMPLE`. It includes an `INSERT` of a whole list: the retry keeps its timestamp, so its tombstone does not
cover the first elements. A round fails at the second refusal, so the coordinator now waits up to 100 ms for the third, to tell the plain full disk apart.

**Clocks of deletion markers.** With the leader's clock one hour ahead, a backup expired the marker of a running deletion and completed without its
files. Checking the clock against the store's `Date` does nothing for a directory. Now a marker expires when one node has seen it for 10 minutes of
its monotonic clock. The cost: the marker of a long-dead deletion can still delay a backup under a new leader, if it lists one of its files.

**Reuse by size.** File ids are random, files immutable and uploads verified, so only damage inside the store gives a wrong object of the right size. But
every later backup then reused it, even after `backup verify` had named it. Now the reader marks it, and the next backup replaces it. Deleting it instead
would let a reader with faulty memory destroy the only copy.

**The backup schedule.** It was only in etcd. A wipe silently ended all backups, and a restored snapshot could bring back a smaller `--keep`, which deletes
backups. Its settings are now also in the cluster record, which every node saves. Its progress is not, because each change of that record goes to every shard.

**The cost of result metadata.** Latest-row reads of 9 columns at `QUORUM`, on three nodes of one shard, with and without a build that honors `Skip_metadata`.
The runs alternated, at a load average above 100, which inflates all figures.

| | Always sent | Skipped |
|---|---|---|
| Server CPU for each read, 150,000 reads a run | 82.7, 75.5, 84.3, 65.2 µs | 79.5, 81.1, 77.5, 69.9 µs |
| Share of `perf` samples in the functions that encode the result, without their calls to the library | 0.19%, 0.18% | 0.04% |
| CPU of the Python driver for each read | 488, 628, 625 µs | 575, 611, 604 µs |

The Python driver never sets the flag, nor does the Node.js driver, so they get the same bytes. No case is provably safe either: explicit column names do not
fix the types across `DROP` and `CREATE TABLE`, and a `PREPARE` on the same connection does not say which of the client's statement objects is executed. It stays.

## Caveats that remain

| Caveat | What must coincide | Why it stays |
|---|---|---|
| A list append is applied twice | A Python driver, and a connection that breaks during the write | The server sends no answer, and protocol v4 has no request id; see option 2 above |
| A bound value is read as another type | A table is created again with a type of the same width, and a client keeps its statement while another prepares it | `EXECUTE` carries no types |
| A backup lists a damaged object | The store corrupts it silently, and no verification has read it | Each backup would download the whole data set, and damage after that read would remain |
| A disk rollback is not detected | A rollback to an image of the same boot, and no running peer and no etcd record has a later position. To lose a write, the other replica of its quorum must lose or withhold it too | It needs a durable witness for each sync: one more remote sync on the path of every write |
| etcd and all disks are rolled back | An operator restores all of them | No state outside remains to compare with |
| A committed change is lost with etcd | etcd loses committed data, and every node that saw the change crashes before it saves it | The source of a move saves at once, before its cleanup. Closing the rest takes a sync of the records inside each handoff, while requests are held |
| Two records of one version | A restored etcd, every node that saw the lost changes is down, and the others commit a change | To those nodes it is an ordinary outage. They would have to refuse all changes while any node is down, which also stops its replacement |
| A new cluster in a wiped etcd | An empty node starts before every old one | It cannot tell this from a first start. The old nodes refuse it, and no data of theirs is lost |
| A deletion breaks another cluster's backup or restore | Two clusters use one location, and one deletes what the other is reading or writing | The restore fails with the object's name and drops its tables. Leases in the store would need write access for each restore |
| A paused deletion removes a file of a later backup | Its process stops for 9 minutes between its deadline check and the request, and a backup needs that file | S3 and directories share no conditional delete |
| A backup has part of a logged batch | The batch runs during the captures | It needs a cluster-wide snapshot, or the batch log in each backup. Batches are not isolated in any case |
| A cut-off node keeps old roles | It reaches neither etcd nor the coordinator of the change, but reaches a quorum | Expiring the roles would stop all service in an outage of etcd |
| A detached major compaction ends with a restart | | No result changes, and normal compaction goes on. Keeping it needs a manifest field |

`--accept-rollback`, `--accept-data-loss`, `--skip-unreachable`, `--insecure` and `consistency_floor = 'ONE'` are off by default. The differences from Cassandra in
`cql.md` and `schema.md` are other representations, tie-breaks or errors; none loses an acknowledged write.
