# K16: one catalog orders the backups and deletions of a location

**Problem.** A `complete` backup could lack files in two ways. S3 reported a `DELETE` as failed and applied it later, after a new backup had uploaded the same
key again. Or another cluster deleted a running backup whose lease had expired, and its leader crashed between writing the manifest and checking for that.
Four protocols had been added for cases like these: [markers](backup-deletion.md), [fences](paused-deletion.md), [contention marks and tombstones](late-manifest-write.md), and a check
of the pending manifest. They rested on timeouts, or on knowing which requests have an unknown outcome. The root is that a key could be needed again after its
deletion was decided, and that nothing ordered a commit against a deletion. The catalog replaces all four, and the leases.

## How a key is never reused

| Option | Verdict |
|---|---|
| Keep a marker for ever if one of its requests had an unknown outcome | Smallest change. A proxy that repeats a successful `DELETE` still loses a file |
| Remember every condemned file id | Grows by millions of ids with each deletion, and every shard would read the list |
| `DELETE` with `If-Match` | A second upload of a file has the same ETag |
| A generation for each backup | Concurrent backups would upload each file twice, and the uploads of a cancelled backup would be wasted |
| A generation that commits and deletions raise | Built first; see below |
| A generation that only deletions raise, and entries that are sealed with a list of objects | Chosen |

**The first design broke P6.** Each commit raised the generation, so that a deletion could spare the whole generation of a running backup and still free the old ones. A shard then never knew the key of a stored
file. It kept the pin until the captures had ended and the leader had entered a reuse list, and kept spare pins longer. The simulator's check failed in all 20 batches. Telling the shards earlier would not have been
enough: the uploads of a failed backup or of a lost capture are in no manifest, so they would have been uploaded again.

Now a shard's own `HEAD` request finds everything that was uploaded since the last deletion. For older objects, the entry first retains *sources*, the manifests of the newest complete backups. The leader reads them while the
captures run, and tells each shard the generations of its pinned files, spare ones included. After the captures it *seals* the entry: one list of all objects replaces the sources and the protection of the generation.
So a deletion during the uploads, which is when a volume fills, frees exactly what the backup does not need. Captures that are repeated later unseal the entry and take the current generation.

If a reused object is missing or damaged, the shard uploads it under its old key, which the entry protects. So a new backup still heals the earlier ones.

## Why a complete backup keeps its objects

A deletion creates catalog version V, and condemns only objects of generations before V's that are not of an unsealed entry of V, and that no manifest or source of V lists. By induction no deletion, earlier or later, condemns an object
while an entry retains it in one of these ways:

- An unsealed entry got the current generation when it was created or unsealed, which no earlier deletion covers.
- A source is added only while it is the manifest of a complete backup.
- A sealed list has only objects of the entry's generation and sources. The change checks that the entry still has those, because a deposed leader can have sealed it meanwhile.
- A manifest has only objects of the sealed list, and the commit checks that the entry still has that list.

A deletion that cannot find one of V's manifests starts again from a new version, because a later backup may have taken over the objects. Manifests and lists have a
nonce in their keys, so a late `PUT` writes either the same bytes or an object that no entry names.

## No leases

An entry names the jobs that write or read its backup, and a deletion checks that within its change. Nothing expires: a pause cannot be told from a lost cluster, so the operator decides, with `--force`.
A job retries its removal for an hour, and the cluster's next deletion removes what remains. The list of captures is still an object in `pending/`, because it can have 240 MB, but it no longer decides anything.

## Earlier releases

Each read of the catalog also lists the names in `manifests/` and `pending/`, and adopts the backups of earlier releases. A single migration would be simpler. But a restore creates the catalog too, so a new cluster that tries a backup
of an old one would never see that cluster's later backups. The catalog remembers the adopted ids, so a late `PUT` cannot revive one. The admission of a job has 20 s, too little to read the manifests, so the end of the next backup adds their summaries.

## What later work adds

The catalog is a stored struct with a format version, and an older binary refuses a newer one before it deletes anything. A scrub's position and the watermark of a continuous backup are appended fields. Segments get their own directory and keys with a generation,
and are retained by an entry like any source. A deletion of this version ignores unknown directories. No field is reserved for these now.

## Compare-and-swap

| Option | Verdict |
|---|---|
| One object, replaced with `If-Match` | A directory has no such operation |
| Numbered versions, created with `If-None-Match: *` or `link` | Built first, and it passed every simulated test. It then refused two locations that had worked: a FUSE mount without hard links, and an S3 server that ignores the condition |
| `O_EXCL` instead of `link` | The contents are not atomic, and a torn version cannot be told from one whose writer is paused |
| Paxos with the store as its only acceptor | Chosen. It needs only atomic writes and complete listings, which the markers needed too |

A writer lists, creates a promise with a higher ballot, lists and reads the newest version, checks that its promise is the highest, writes its version, and checks again.
That is about 14 small requests, up to seven times for each scheduled backup and its retention. A write that arrives late has a ballot below every change that succeeded without it.

Old objects must go, and the listing of a directory is not atomic, so it can miss both a deleted object and its new successor. Hence the first check, before a version is
derived from the listing. A plain read can see a version that will be
superseded. That is harmless for `backup list`, but reuse, retention and a new leader confirm what they read by writing it again.

The two older versions are also the reserve of a full volume. A deletion writes nothing else, so the files of a cancelled backup can no longer [block it](cancelled-backup-blocks-full-volume.md).

Issue 33 asks for conditional writes, and to refuse a store without them. That would refuse directories, which the released manual supports. `versioned_object.h` hides the choice behind two functions.

## Costs

These were not measured.

- After a deletion, the leader of a backup reads the newest manifests, and the uploads of live files wait for that. Beyond the newest backup of each table it reads at most one file for each 128 bytes of shard memory.
  It keeps 16 bytes for each of their files, and can write the list of captures twice.
- A deletion frees nothing that a backup with an unsealed entry might reuse. If the volume has no space for that backup's list, the operator must cancel it first.
- `backup list` no longer notices a corrupt manifest by itself.

## Models

| Model | Size | States | Mutants, all of which fail |
|---|---|---|---|
| `versioned_object.pml` | 4 ballots in 2 epochs | 256,950 | 5 |
| `backup_catalog.pml` | A complete backup, 2 more or one with 2 drivers, 2 sealed lists, and 2 deletions | 884,310 | 9 |

A search with three drivers and three lists did not end in a minute. Nor did the first version of the other model, which tracked the changes of all writers. The adoption of earlier releases and the registration of readers are not modelled.

**The review found an unstated assumption.** A writer's own promise proves that no higher one was deleted only if a repeated `PUT` cannot restore it. An ascending listing needs
no such proof: if it misses a deleted promise, it has yet to read the deleter's. With neither, writer A's last listing misses the promises
of M and X, because X has just deleted those of A and M. A repeated `PUT` restores A's, and A succeeds. M's version then arrives without A's change.

No object that is ever deleted or replaced can be the proof, because a repeated `PUT` can restore it. A second listing only needs one more repetition. So every 16th round writes an empty marker that stays, in a directory that is not listed, and only promises
of earlier epochs are deleted. The `HEAD` request for the own promise became one for the next marker. An hourly schedule leaves about 4,000 markers a year.

**Tests.** `backup_test VersionedObject.* LocationCatalog.* *DeletionDuringBackup.* *SuspendedDeletion.*`, and a late `DELETE` against MinIO in `tests/integration/test_backup_deletion.py`.
