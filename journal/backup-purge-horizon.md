# Backup: captures from before and after a purge

**Problem.** The captures of one range are taken at different times: seconds apart normally, hours apart when one is
repeated. A restore merges them. This history brings back a deleted row:

1. A deletion is acknowledged by slots 1 and 2. Slot 0 misses it. The backup starts.
2. Slot 0 is captured, with the row and without the tombstone.
3. Repair gives slot 0 the tombstone, the purge horizon passes it, and slot 1 compacts away row and tombstone.
4. Slot 1 is captured. The two captures are a quorum, and their merge has the row.

An expired cell that covers an older one behaves in the same way.

| Option | Verdict |
|---|---|
| Hold the horizon back while a backup runs | A stalled store would stop expiry on a full cluster, and repair would depend on job records |
| At restore, ignore the older capture's data from before the newer horizon | The horizon is a deletion time, and says nothing about write timestamps, which clients choose. Live data would be lost |
| Rely on `gc_grace` | A setting, which can be 0; a backup can wait for longer than any default |
| Use only captures of one horizon together | Chosen |

**Rule.** A capture records the horizon H of its tablet, and is valid only if the shard saw the same H before the flush
and at the snapshot. The first bound means that the files have every deletion before H; the second, that they have
lost none after H. Captures that share a token must have the same H. A deletion before H is then applied in each
capture, and one after H is still a tombstone in every capture that had it. When a capture with a newer horizon arrives,
the older ones that overlap it are discarded and taken again.

The request carries the driver's tablet record, and the shard applies it first. Otherwise the destination of a move
could hold files that the source purged under a horizon that the destination has not seen.

A restored table starts with its horizon at the epoch, so the import purges nothing.

`Backup.DoesNotMergeCapturesFromBeforeAndAfterAPurge` forces the history above. With the horizons ignored in
`CaptureSet`, it restores the deleted row.
