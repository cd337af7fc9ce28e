# Static cells above the largest write block catch-up and repair (large-static-row-blocks-repair)

**Found by** an independent check of catch-ups. On disks of 512 MiB, a replica missed one element of a static map of 12 MB. `wait` timed out and each `repair` failed, until a read at `ALL`.

**Cause.** `HashedPage::add_decoded_partition` makes one item of all static cells, while it splits rows.

**Open.** No fix was tried. One must also bound the piece into which `append_page_pieces` merges them. `tests/known_bugs/test_large_static_row.py` shows it.

**Later.** [whole-writes.md](whole-writes.md) replaces this.
