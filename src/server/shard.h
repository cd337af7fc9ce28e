#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "admin/diagnostics/diagnostics_service.h"
#include "admin/shard_service.h"
#include "archive/archive_service.h"
#include "backup/backup_service.h"
#include "coordinator/coordinator.h"
#include "cql/cql_server.h"
#include "repair/batch_replayer.h"
#include "repair/repair_service.h"
#include "replica/replica_service.h"
#include "scan/scan_service.h"

namespace tabletdb::server {

// The services of one shard, in the order of their creation. Used only on that shard.
struct Shard {
  Runtime& runtime;
  ShardIndex index = 0;
  topology::TopologyView view;
  std::unique_ptr<topology::MetadataStore> unguarded_metadata_store;
  std::unique_ptr<topology::MetadataStore> metadata_store;
  std::unique_ptr<topology::Catalog> catalog;
  std::unique_ptr<storage::ShardStorage> storage;
  DurablePosition position_offset;  // From StoredIdentity::accepted_positions.
  replica::UnconfirmedReplicas unconfirmed_replicas;
  rpc::RpcService* rpc = nullptr;
  std::unique_ptr<replica::ReplicaService> replicas;
  std::unique_ptr<scan::ScanService> scans;
  std::unique_ptr<coordinator::Coordinator> coordinator;
  std::unique_ptr<repair::RepairService> repair;
  std::unique_ptr<repair::BatchReplayer> batch_replayer;
  std::unique_ptr<backup::BackupService> backup;
  std::unique_ptr<archive::ArchiveService> archive;
  std::unique_ptr<admin::ShardService> admin;
  std::unique_ptr<cql::CqlServer> cql;
  std::unique_ptr<admin::DiagnosticsService> diagnostics;

  // Unlike that of the storage, it does not decrease at an accepted rollback.
  [[nodiscard]] DurablePosition get_reported_position() const {
    const DurablePosition position = storage->get_durable_position();
    return {position.log + position_offset.log, position.manifest + position_offset.manifest};
  }
};

using ShardList = std::vector<std::unique_ptr<Shard>>;
using ShardFunction = std::function<Task<Result<>>(Shard&)>;

// Runs `function` on all shards concurrently. Waits for all of them, and returns the first error.
Task<Result<>> run_on_shards(const ShardList& shards, ShardFunction function);
// Stop tokens stay on their shard, so this passes each shard its own, which follows `stop`.
Task<Result<>> run_on_shards(const ShardList& shards, std::stop_token stop,
                             std::function<Task<Result<>>(Shard&, std::stop_token)> function);

}  // namespace tabletdb::server
