# Backup: the store checks what is reused

**Problem.** A backup must never be `complete` with a damaged object that it reused, and must transfer under 2% of its bytes after 1% of change.
The [first answer](backup-reuse-by-checksum.md) compared stored tags and downloaded a sample of 0.5%. A server that loses bytes keeps the tag, and the sample never included a large file.

| Option | Verdict |
|---|---|
| A scrub by ranges with a stored cursor, oldest first | Bounds the time to 200 backups, all of which are wrongly `complete`. With any budget below 100%, the unread bytes look the same in a good and a bad history |
| `CopyObject` with a checksum algorithm | Writes a second object. MinIO [did not compute it](https://github.com/minio/minio/issues/17013), and reads nothing for a copy onto itself |
| `UploadPartCopy` with `XXHASH3`, which is the files' own checksum | One request for each object, but only AWS documents it, and it could not be tested |
| `UploadPartCopy` in the parts of the original upload, and an abort | Chosen. The tag of a part is the MD5 of the bytes that the server has just read |

The tag of a small object is its MD5, which its metadata repeats. That of a multipart object is the MD5 of its parts' MD5s. So no new state is needed, and existing objects are covered.
MinIO's handler hashes the stream of the source, and `Stores/DamagedBucket` shows on a real server that it fails the copy of a damaged object. Nothing was run on AWS.

With a KMS key the tags are no digests. AWS and MinIO use authenticated encryption, so a copy that succeeds shows that the bytes are intact, and that the key still works.
Any other answer leads to a download. Every backup now checks every reused byte, so the sampling scrub was deleted.

**Cost.** The server reads and writes each reused byte. The reference cluster's 267 TB are 33 million requests for each backup. Objects that are newer than the backup's probe object
are not copied: a first backup took the uploads of its first 30 s for reused ones.

**What failed.** MinIO answers the copy of a damaged object with `503 SlowDownRead` and a `Retry-After` that outlasts the call. The first version waited, never came to the download, and
would have repeated that for ever. The check now gets half of the call's time, and that code counts as unreadable.

The independent check uploaded a large object again, with a wrong byte and its metadata, as a migration of the bucket might. Its new tag matched its new bytes. Metadata is written before the parts,
so it cannot hold their digest without a second read of each file. Instead the part size is now one that no tool uses, so the tag of another upload never matches, and the object is downloaded.
That leaves a tool that preserves part sizes, and objects with a KMS key. Both are in the known issues.

## Repair

Shards release a file as soon as its object exists, so a find lost the capture, and the backup failed if rows had been overwritten. Checking before the release would hold
disk space during a scale-out. Instead the leader asks the tablet's replicas to pin the file again, with the request that hands pins over. The upload replaces the object under its key,
and so repairs the earlier backups too.

After a job that has found damage, the leader counts the missing and marked objects of every complete backup, and stores the counts in the catalog. `backup list` shows those as `damaged`.
`backup verify` repairs nothing, because a check should report what it has found.

## What remains

- Damage after the check cannot be told from a good history without reading again. Objects that only old backups have are read only by `backup verify`. Both are in the fault model.
- A server that answered a copy from its metadata would look like one with intact bytes, and a client cannot damage an object to find out.
- If the leader fails just after a job, the counts wait for the next job. They then miss an object that is absent and not marked.
- `backup list` reads no manifest, but lists their names. Without those two requests it would show a backup whose manifest a lifecycle rule has deleted, and miss those of earlier releases.
