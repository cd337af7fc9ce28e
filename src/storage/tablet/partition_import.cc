#include "storage/tablet/partition_import.h"

#include "storage/tablet/replica_importer.h"
#include "storage/tablet/shard_engine.h"
#include "storage/write/fragment_writer.h"

namespace tabletdb::storage {

namespace {

// Raises PurgeHistory::max_lifetime for the data that passes, as the write path does for a write.
class LifetimeRecorder final : public PartitionStream {
 public:
  LifetimeRecorder(std::unique_ptr<PartitionStream> source, PurgeHistory& history)
      : source_(std::move(source)), history_(history) {}

  Task<Result<std::optional<PartitionChunk>>> read_chunk() override {
    Result<std::optional<PartitionChunk>> chunk = co_await source_->read_chunk();
    if (chunk && *chunk) {
      history_.max_lifetime = std::max(history_.max_lifetime, get_max_lifetime((*chunk)->partition));
    }
    co_return chunk;
  }

 private:
  std::unique_ptr<PartitionStream> source_;
  PurgeHistory& history_;
};

}  // namespace

Task<Result<>> import_partition(std::shared_ptr<TabletReplica> replica, PartitionImport partition) {
  ShardEngine& shard = replica->get_shard();
  CO_ASSIGN_OR_RETURN(const auto operation, shard.begin_operation());
  CO_RETURN_IF_ERROR(replica->check_open().and_then(partition.admit));
  FragmentOptions options = get_import_options(*replica, {}, partition.stop);
  options.epoch = partition.max_fence;
  PurgeHistory history;
  std::vector<std::unique_ptr<PartitionStream>> sources;
  sources.push_back(std::make_unique<LifetimeRecorder>(std::move(partition.source), history));
  SpaceReservation space(shard.budget, partition.priority);
  FragmentWriter writer(shard, std::move(sources), space, std::move(options));
  const std::array fragments{replica->get_descriptor().range};
  const PurgeLimits limits{.now = shard.runtime.cluster_clock.get_lower_bound_seconds()};
  CO_ASSIGN_OR_RETURN(std::vector<FilePin> files, co_await writer.write_fragments(fragments, limits));
  if (history.max_lifetime > replica->get_purges().get_history().max_lifetime) {
    CO_RETURN_IF_ERROR(co_await replica->get_purges().add_history(history));
  }
  co_await shard.runtime.sync_points.reach("storage.import.before_partition", partition.stop);

  CO_RETURN_IF_ERROR(replica->check_open().and_then(partition.admit));
  const auto announcement = replica->get_exporter().register_pending_files(files);
  const GroupHolder& group = replica->get_state().groups.front();
  std::vector<GroupChange> changes = distribute_files(group.get_group(), *group, std::move(files));
  std::erase_if(changes, [](const GroupChange& change) { return change.added_files.empty(); });
  co_return co_await publish_changes(shard, std::move(changes), {});
}

}  // namespace tabletdb::storage
