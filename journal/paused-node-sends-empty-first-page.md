# An empty first page made an existing row look absent (paused-node-sends-empty-first-page)

**Found by** an independent test of the drivers. After pauses of a node for 6 s, Python's `one()` returned nothing in 302 of 14,450 reads of 90 partitions with `LIMIT 1`. So did a filtering scan of over 5 s, also with gocql's `Query.Scan`.

**Cause.** A page without a row ended after 5 s, which included the pause. Those calls read only the first page.

**Fix.** A statement with `LIMIT 1` gets no empty page before the last. For the others, the longest round of reads does not count towards the 5 s, so one pause causes none.

**Cost.** A scan with `LIMIT 1` that needs longer than the driver's timeout for its row now times out (limit-one-scan-times-out; an independent check showed it with 26 million rows). That is kept, because the old bug was a wrong answer. Other empty pages come one round later.

**Rejected.** No empty first page at all: every scan whose first row is over 10 s away would fail with Python's defaults, such as those of [N39](deleted-partition-read-timeout.md).

**Still open.** `one()` of a scan without `LIMIT 1` that finds no row for 5 s.
`tests/known_bugs/test_empty_first_page.py` shows that, and the timeout.

**Later.** [full-pages.md](full-pages.md) replaces this.
