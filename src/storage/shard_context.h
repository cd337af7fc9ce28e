// The parts of one shard's storage engine, which refer to each other through this struct. Internal to
// storage. Single shard.
#pragma once

#include "storage/compaction/compaction_scheduler.h"
#include "storage/flusher.h"
#include "storage/log/manifest.h"
#include "storage/replica_map.h"
#include "storage/shard_storage.h"
#include "storage/storage_sizes.h"
#include "storage/table/sstable_reader.h"
#include "storage/write_path.h"

namespace tabletdb::storage {

struct ShardContext {
  // Keeps ShardStorage::close() waiting. Fails with `closed` once that has begun.
  [[nodiscard]] Result<Gate::Holder> begin_operation() {
    if (std::optional<Gate::Holder> holder = operations.try_enter()) {
      return *std::move(holder);
    }
    return make_error(ErrorCode::closed, "the storage is closed");
  }

  Runtime& runtime;
  DiskBudget& budget;
  const StorageOptions options;
  const StorageSizes sizes =
      derive_storage_sizes(budget.get_capacity_bytes() / options.shard_count, options.memory_bytes);
  StorageStatistics statistics;
  Gate operations;
  TaskGroup tasks{runtime.executor};
  Manifest manifest{runtime, budget, sizes.manifest_slot_bytes};
  CommitLog log{runtime, budget, sizes.log_segment_bytes};
  FileLedger ledger{runtime, budget, manifest, options.directory + "/data", options.max_open_file_count};
  SSTableReader reader{sizes.cache_bytes};
  WritePath writes{*this};
  Flusher flusher{*this};
  CompactionScheduler compactions{*this, runtime.executor};
  ReplicaMap replicas;
};

}  // namespace tabletdb::storage
