# Backup: deleting shared files

**Problem.** Backups share `files/`, and a backup uploads nothing that it finds there. A deletion that has decided that
no manifest lists a file can remove it just after a new backup has found it, which leaves a `complete` backup with a hole.

| Option | Verdict |
|---|---|
| Reference counts in the store | A second durable state that a crash can leave wrong in either direction |
| Exclude deletions and backups in etcd | One location has many spellings, and a second cluster or a wiped etcd does not see the lock. A deletion stalled by the store would delay every capture |
| A lock object for the whole location | A crashed holder blocks every backup until a timeout |
| Each side announces its files in the store, then reads the other's | Chosen |

The deletion writes a marker with its candidates and then reads all manifests. The backup writes its pending manifest,
then reads the markers, then lists `files/`. Whichever announces second sees the first. A file that is lost before the
backup has announced it takes the existing path for lost captures.

A new leader cannot know that the old one has stopped deleting, so it does not remove the old marker. A deletion starts
requests for one minute after its marker's time, and others honour the marker for ten. Only a backup that needs a listed
file waits. That is rare, because retention mostly deletes files that compaction has long replaced.

**What remains.** A process that is suspended for over nine minutes between its deadline check and the request can still
remove a file that was uploaded again. Likewise a deposed leader that is suspended just before it writes a manifest can
write it after the backup was deleted. Conditional requests would close both, but a directory has none. `backup verify`
finds the result of either.

**Retention is a deletion job that selects its own victims** from the manifests that it can read at that moment. A list
made when the job was created could outlive an operator's deletion of the newer backups, and remove the last one.

**Since replaced** by [the catalog](backup-catalog.md), which has its own tests.
