// Keeps the VersionGate of each shard at the versions of the cluster record. Runs on shard 0.
#pragma once

#include "messages/upgrade_messages.h"
#include "server/record_files.h"
#include "server/shard.h"

namespace tabletdb::server {

class VersionTracker {
 public:
  VersionTracker(const ShardList& shards, RecordFiles& record_files)
      : shards_(shards), record_files_(record_files), subscriptions_(shards.size()) {}

  // Resets the gates to the oldest version, and lets them follow the views. REQUIRES: the views are empty.
  Task<Result<>> start(FormatVersion newest_version);
  // Fails if this binary is too old for the cluster record of shard 0.
  [[nodiscard]] Result<> check_supported() const;
  // The same, and raises the gates of the other shards, whose views are empty during the boot.
  Task<Result<>> apply_to_all_shards();
  void register_handler(rpc::RpcService& rpc);

 private:
  [[nodiscard]] topology::ClusterFormat get_format() const {
    return shards_.front()->view.get_snapshot()->get_cluster().format;
  }
  Task<Result<FormatVersion>> await_versions(messages::AwaitFormatVersionRequest request,
                                             rpc::CallContext call);

  const ShardList& shards_;
  RecordFiles& record_files_;
  std::vector<topology::TopologyView::Subscription> subscriptions_;  // By shard.
};

}  // namespace tabletdb::server
