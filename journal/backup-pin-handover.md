# Backup: pins that travel, and smooth uploads

**Problem.** With a backup at a tenth of the link rate, relief took 2.66 times the floor, because the source of a move kept each pinned
file until its upload. With the store stalled, it never came.

| Option | Verdict |
|---|---|
| Drop the pins, and capture the destination | A second capture fails a backup after any overwrite |
| Add the pins in the move's own commit | Couples two protocols, and does nothing for files that compaction has dropped |
| The source offers its pins after cleanup | Chosen. It needs no hook in the move: a file that the destination has already compacted away is copied like any dropped file |

Three rules came from thinking through the model, `models/pin_handover.pml`, which has a mutant for each. A shard adopts no file that
it is offering, or a tablet that moves back lets both sides release. The driver needs two rounds of empty answers with unchanged adoption
numbers. A late adoption is ended by the shard's own check of the job. The driver no longer knows where a file is, so shards report their
pins, and it answers which are needed.

A node that joins during a backup has not passed the check of the location. Without its credentials or its mount it would take pins that
it cannot upload, so it refuses them. The demo uses such a node to keep exercising P6.

Copies at first went to any emptier node, and ranked there as compacted. In the demo, a new node took them while moves were still filling
it, ended fuller than the rest, and passed on 173 files, 59 of them back to their first source, where they waited behind up to 89 other
uploads. A shard now takes no copy during incoming moves, and a copy ranks as adopted. Having each shard refuse what it had sent still failed one
run in three, through the node's other shard, so a pin now carries the list of its earlier nodes.

**Upload order.** At most three uploads could be past their last chunk, but only under a limit. With a slow store and no limit, 5 to 7
ended ahead of a cleaned-up file. The bound now always applies.

**Pacing.** A part is read at the limit, but was then sent at the link's rate: 8 MiB fills a link of 625 Mbit/s for 107 ms. The kernel
now paces the socket (`SO_MAX_PACING_RATE`), at up to twice the limit, and lower when `TCP_INFO` shows a rising round trip time.

The first controller used the smoothed round trip time alone, and collapsed to its minimum. The last segment of each request gets a
delayed acknowledgement, which left 5 to 10 ms in the average of a connection whose true time was 0.01 ms. It now subtracts the variation,
and ignores a request's first segments. Single runs of 120 MB in about 950 files to a local MinIO, on a busy machine, in MB/s:

| | No limit | Limit of 20 |
|---|---|---|
| Unpaced | 40, 46 | 19.5 |
| First controller | 3.1, 3.0 | 2.9 |
| Corrected | 49, 64 | 19.5 |

On 24 machines with 20 to 40 ms of jitter, uploads ran at 1.7 MB/s under a limit of 5. So the target delay now grows with sudden falls of
the measured delay, and a limit that the operator has set is never undercut. Using the whole range of the delay instead let the uploads'
own queue raise the target, to 36 ms in a model of the link.

**A large backup.** A benchmark drove 2.4 million files and 1.2 million
spare ones. File lists are now shared, manifests and listings are streamed, and memory is freed in steps, which removed a pause of 62 ms at
the end. One `FileInfo` for each file remained on the leader; see [backup-leader-memory.md](backup-leader-memory.md).
