# Backup: reuse without a download

**Problem.** Since [K13](backup-corrupt-reused-object.md), every backup downloaded each object that it reused: up to 267 TB in the reference cluster.

S3 verifies the MD5 of every upload and guards the bytes afterwards. What it cannot know is whether another program has replaced the object.

| Option | Verdict |
|---|---|
| Record the listing's entity tags in the manifest | No further request, but more memory for each file on the leader, and a replacement before the first listing is never found |
| Trust objects that are older than a manifest which lists them | The same gap, times in whole seconds, and a scan of earlier manifests |
| A CRC that S3 knows, in each file's metadata | Exact, but changes the writer of SSTables, and not every server has it |
| Write the key and the MD5 into the object's metadata, and compare them with its entity tag | Chosen. One HEAD for each file, from all shards. Any other answer causes a read, as before |

The entity tag of a multipart or KMS object is no MD5, so for those only the key in the metadata is compared. A directory has no checksums, and is still read.

**The scrub,** since [replaced](backup-store-check.md). A server that loses bytes still reports the old tag, as MinIO does without redundancy. So each backup reads one of 251 parts of the files, within 0.5% of the bytes and
the upload limit, and everything if that finds damage. This is weaker than before: such damage can stay in complete backups for about 250 of them. A file above 0.5% of the backup is read only
by `backup verify`.

**The choice of replicas.** The two captured replicas were chosen by the running count for each node, so one move changed the choice for later tablets, and the backup uploaded their third
copy. The tablet's range now decides, unless a node is over 1% from its even share. The range alone gave one node 139 captures of a mean of 133.

**Result.** In the simulator, after three moves and 1% of new rows, a backup transfers under 2% of the first one's bytes, in both directions together.
