# The layers of storage

## Problem

The directories of `src/storage` were topics, not layers: 26 of the 56 dependencies between them ran upward. The file registry included the manifest, whose state
included the replica descriptor; the shared `ShardCore` included the public `ShardStorage`; the write path used `TabletReplica`, which used the write path.
135 lines named backups. `TabletReplica` had about 70 functions in four source files, and every user of it compiled the compaction groups and the commit log.
Work on blocks (splits, compactions, repair digests) would have had to touch all of that.

## Decision

The order is in `docs/internals/storage.md`, and `tools/ci/check_layers.py` enforces it. Most upward dependencies were files in the wrong directory, and fifteen
moves removed them. Three needed an inversion:

| Upward use | Now |
|---|---|
| The write path found a `TabletReplica` in the `ReplicaMap` | It finds a `ReplicaState` through `ReplicaLookup` |
| An abandoned write called its replica | `ShardCore::on_write_abandoned`, as `on_files_changed` already did |
| The sizes of a shard read the log's segment count | The count is one of the sizes |

The order of the modules is not listed a second time. The check reads it from the `add_module` calls, so removing a link also forbids the includes.

| Class | Lines of its header and sources, before and after | Split off |
|---|---|---|
| `TabletReplica` | 1,237; 386 | `ReplicaState`, `ReplicaExporter`, `ReplicaPurges`, `CompactionControl`, `ReplicaRemoval`; functions for creation, split and merge |
| `DiskBudget` | 668; 384 | `SpaceQueue`, `ChargeTable`, `RewriteLimiter` |
| `FileRegistry` | 822; 413 | `DurablePins`, `DamageMonitor`, `DescriptorCache`, `UnlistedFiles`; `FilePin` has its own header |

`shard_storage.h` now includes 1,684 lines of storage's headers, against 2,322. The groups, the memtable list, the commit log and the registry are no longer among them.

## Options that lost

These were reasoned about, and not built.

- **Temporary operation objects,** as `ReplicaImporter` is. Tasks start lazily, so each caller would have to keep the object alive. Members of the replica have the lifetime that callers already manage.
- **`ReplicaState` as a base or a direct member of `TabletReplica`.** It saves one pointer load for each request, but puts the groups back into every module's build.
  The write path does not pay that load, because the map's index points to the state. The cost was not measured.
- **A separate id type for the owner of a pin.** `PinOwnerId` is an alias of `BackupId`, the one line in storage that names backups. A separate type would add
  about 40 conversions in `backup`, while there is one kind of owner.
- **One frame format for the log, the `records` files and the `positions` file.** It would remove more code, but changes stored bytes and needs a migration of two files that
  detect rollbacks. So `DurableFile` has only what does not depend on the format: opening, growing, charging and syncing. The `records` files still choose their own size and charge.

## How it was checked

The change keeps the order of all simulated I/O and random draws, so the cluster simulator's digest of each seed must equal that of the parent commit. It did for the six seeds compared.
That is why `DurableFile` still draws a random id for each charge, although a counter would do.

One trap: `tabletdb space` and `status` take their JSON keys from the field names of `SpaceUsage` and `ReclaimableSpace`, so renaming a field renamed a documented key.
Reading found the first, and `test_openapi.py` the second. `admin` now gives both the name `backup_bytes`.
