#include "storage/tablet/replica_importer.h"

#include "model/timestamp_range.h"
#include "storage/compaction/compaction_picker.h"
#include "storage/tablet/shard_engine.h"
#include "storage/write/fragment_writer.h"

namespace tabletdb::storage {

namespace {

// Small windows share a merge, which then fetches their files concurrently.
constexpr std::uint64_t min_window_merge_bytes = 4 * mebibyte;
constexpr std::size_t max_shared_merge_file_count = 32;

}  // namespace

std::vector<std::vector<FileInfo>> plan_window_merges(std::vector<FileInfo> files,
                                                      const CompactionOptions& options) {
  std::ranges::stable_sort(files, {}, &FileInfo::min_timestamp);
  std::vector<std::vector<FileInfo>> merges(1);
  std::int64_t last_window = INT64_MIN;
  std::uint64_t merge_bytes = 0;
  for (const FileInfo& file : files) {
    if (get_time_window(file.min_timestamp, options) > last_window &&
        (merge_bytes >= min_window_merge_bytes || merges.back().size() >= max_shared_merge_file_count)) {
      merges.emplace_back();
      merge_bytes = 0;
    }
    merges.back().push_back(file);
    merge_bytes += file.size_bytes;
    last_window = std::max(last_window, get_time_window(file.max_timestamp, options));
  }
  return merges;
}

MergeInputs open_replicas(SSTableReader& reader, std::vector<SourceReplica> replicas,
                          const ReadCommand& command) {
  MergeInputs inputs;
  for (SourceReplica& replica : replicas) {
    for (const SourceFile& file : replica.files) {
      // The replicas have mostly the same data.
      inputs.files.emplace_back(file.info).size_bytes /= replicas.size();
    }
    std::vector<std::unique_ptr<PartitionStream>> streams;
    if (replica.unflushed) {
      streams.push_back(std::move(replica.unflushed));
    }
    add_file_streams(reader, std::move(replica.files), command, CachePolicy::bypass, streams);
    inputs.streams.push_back(merge_intact_streams(std::move(streams), std::move(replica.damage)));
  }
  return inputs;
}

FragmentOptions get_import_options(const TabletReplica& replica, std::span<const FileInfo> inputs,
                                   std::stop_token stop) {
  const auto overwrite_times = inputs | std::views::transform(&FileInfo::overwrite_time);
  return {.compaction = replica.get_compactions().get_options(),
          .holder = FileHolder::stream,
          .stop = std::move(stop),
          .epoch = replica.get_descriptor().fence,
          .overwrite_time = std::ranges::fold_left(overwrite_times, WallTime(), std::ranges::max)};
}

Task<Result<>> ReplicaImporter::add_files(std::vector<FilePin> files, std::stop_token stop) {
  CO_RETURN_IF_ERROR(replica_->check_open());
  std::vector<GroupChange> changes =
      distribute_files(replica_->get_state().groups.front().get_group(),
                       *replica_->get_state().groups.front(), std::move(files));
  for (const FilePin& file : changes.front().added_files) {
    if (const FileInfo& info = file.get_info();
        !is_within(info, replica_->get_descriptor().range) || replica_->is_split_ready()) {
      co_return make_error(
          ErrorCode::invalid_argument, "file {} with tokens {} to {} is not within {}tablet {}", info.id,
          info.first_token, info.last_token, replica_->is_split_ready() ? "one half of the split " : "",
          replica_->get_descriptor().range);
    }
  }
  std::erase_if(changes, [](const GroupChange& change) { return change.added_files.empty(); });
  co_return co_await publish_changes(shard_, std::move(changes), stop);
}

Task<Result<std::vector<FilePin>>> ReplicaImporter::pin_durable_files(
    std::vector<std::unique_ptr<StagedFile>> files) {
  CO_RETURN_IF_ERROR(replica_->check_open());
  std::vector<FilePin> pins;
  for (const auto& file : files) {
    CO_ASSIGN_OR_RETURN(FilePin pin, file->pin_finished_file());
    pins.push_back(std::move(pin));
  }
  CO_RETURN_IF_ERROR(co_await shard_.registry.sync_directory());
  co_return pins;
}

Task<Result<>> ReplicaImporter::attach_files(std::vector<std::unique_ptr<StagedFile>> files,
                                             std::vector<FilePin> merged_files) {
  CO_ASSIGN_OR_RETURN(const auto operation, shard_.begin_operation());
  CO_ASSIGN_OR_RETURN(std::vector<FilePin> pins, co_await pin_durable_files(std::move(files)));
  pins.append_range(merged_files | std::views::as_rvalue);
  co_return co_await add_files(std::move(pins), {});
}

Task<Result<>> ReplicaImporter::attach_files_to_voter(std::vector<std::unique_ptr<StagedFile>> files,
                                                      std::function<Result<>()> admit) {
  CO_ASSIGN_OR_RETURN(const auto operation, shard_.begin_operation());
  CO_ASSIGN_OR_RETURN(std::vector<FilePin> pins, co_await pin_durable_files(std::move(files)));
  CO_RETURN_IF_ERROR(admit());
  const auto registration = replica_->get_exporter().register_pending_files(pins);
  co_return co_await add_files(std::move(pins), {});
}

Task<Result<>> ReplicaImporter::import_merges(std::size_t merge_count,
                                              std::function<MergeInputs(std::size_t)> open_merge,
                                              SpaceReservation space, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto operation, shard_.begin_operation());
  CO_ASSIGN_OR_RETURN(std::vector<FilePin> files, co_await write_merges(merge_count, std::move(open_merge),
                                                                        space, stop, /*may_split=*/true));
  co_return co_await add_files(std::move(files), stop);
}

Task<Result<std::vector<FilePin>>> ReplicaImporter::write_merges(
    std::size_t merge_count, std::function<MergeInputs(std::size_t)> open_merge, SpaceReservation& space,
    std::stop_token stop, bool may_split) {
  CO_ASSIGN_OR_RETURN(const auto operation, shard_.begin_operation());
  std::vector<FilePin> outputs;
  for (std::size_t index = 0; index < merge_count; ++index) {
    CO_RETURN_IF_ERROR(replica_->check_open());
    MergeInputs inputs = open_merge(index);
    FragmentOptions options = get_import_options(*replica_, inputs.files, stop);
    const std::uint64_t fragment_bytes =
        choose_fragment_bytes(group_into_runs(inputs.files), options.compaction, shard_.sizes);
    const std::vector<TabletRange> fragments =
        plan_fragments(replica_->get_descriptor().range, inputs.files, fragment_bytes, may_split);
    FragmentWriter writer(shard_, std::move(inputs.streams), space, std::move(options));
    const PurgeLimits limits{.now = shard_.runtime.cluster_clock.get_lower_bound_seconds()};
    CO_ASSIGN_OR_RETURN(std::vector<FilePin> files, co_await writer.write_fragments(fragments, limits));
    outputs.append_range(files | std::views::as_rvalue);
  }
  co_return outputs;
}

Task<Result<>> ReplicaImporter::import_replicas(std::vector<SourceReplica> replicas, SpaceReservation space,
                                                std::stop_token stop) {
  for (const SourceReplica& source : replicas) {
    CO_RETURN_IF_ERROR(co_await replica_->get_purges().add_history(source.purge_history));
  }
  const auto open_merge = [&](std::size_t /*index*/) {
    return open_replicas(shard_.reader, std::move(replicas),
                         create_scan_command(replica_->get_descriptor().range));
  };
  co_return co_await import_merges(1, open_merge, std::move(space), std::move(stop));
}

}  // namespace tabletdb::storage
