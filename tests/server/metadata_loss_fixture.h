// A simulated cluster whose etcd loses changes.
#pragma once

#include "tests/server/recovery_fixture.h"

namespace tabletdb::test {

class MetadataLossFixture : public RecoveryFixture {
 protected:
  using Snapshot = topology::SimulatedMetadataServer::Snapshot;

  Snapshot create_snapshot() { return cluster_->get_metadata_server().create_snapshot(); }
  void restore_snapshot(const Snapshot& snapshot) {
    cluster_->get_metadata_server().restore_snapshot(snapshot);
  }

  template <typename Request>
  Result<typename Request::Response> call_node(std::size_t node_index, const Request& request) {
    return cluster_->run_on_shard(cluster_->get_shard(node_index), [&](server::Shard& shard) {
      return shard.rpc->call(shard.rpc->get_local_address(), request, {.timeout = 60s});
    });
  }

  void expect_frozen(bool is_frozen) {
    run_for(1500ms);
    for (std::size_t index = 0; index < cluster_->get_node_count(); ++index) {
      if (cluster_->is_serving(index)) {
        EXPECT_EQ(!require(call_node(index, messages::MetadataStatusRequest{})).freeze_reason.empty(),
                  is_frozen)
            << index;
      }
    }
  }

  void set_record_files_full(std::size_t node_index, bool is_full) {
    cluster_->get_disk(node_index)
        .set_fault_hook([is_full](std::string_view operation, const std::string& path) -> Result<> {
          if (is_full && operation == "write" && path.contains("/records-")) {
            return make_error(ErrorCode::disk_full, "no space for {}", path);
          }
          return {};
        });
  }

  static Task<Result<>> set_upload_rate(topology::Catalog& catalog, std::uint64_t rate) {
    const auto set_rate = [rate](topology::ClusterRecord& cluster) -> Result<> {
      cluster.background_work.upload_bytes_per_second = rate;
      return {};
    };
    return catalog.update_cluster(set_rate, {});
  }

  Result<> set_upload_rate(std::size_t node_index, std::uint64_t rate) {
    return cluster_->run_on_shard(cluster_->get_shard(node_index), [&](server::Shard& shard) {
      return set_upload_rate(*shard.catalog, rate);
    });
  }

  std::uint64_t get_upload_rate(std::size_t node_index) {
    return cluster_->get_shard(node_index, 1)
        .view.get_snapshot()
        ->get_cluster()
        .background_work.upload_bytes_per_second;
  }
};

}  // namespace tabletdb::test
