#include "backup/capture/late_capture_check.h"

#include "backup/objects/capture_set.h"
#include "backup/objects/file_object.h"
#include "backup/objects/object_reader.h"
#include "runtime/run_on.h"

namespace tabletdb::backup {

namespace {

// Returns nothing if no capture of `range` has a late file.
Task<Result<std::optional<OverwriteScanRequest>>> plan_overwrite_scan(const CaptureSet& captures,
                                                                      TabletRange range) {
  const std::vector<const Capture*> overlapping = captures.find_overlapping(range);
  if (std::ranges::all_of(overlapping,
                          [](const Capture* capture) { return capture->late_file_indexes.empty(); })) {
    co_return std::nullopt;
  }
  OverwriteScanRequest request{.range = range};
  for (const Capture* capture : overlapping) {
    CO_ASSIGN_OR_RETURN(const auto files, co_await capture->files.read_files());
    for (const auto& [index, file] : std::views::enumerate(files)) {
      (capture->is_late_file(index) ? request.late_files : request.snapshot_files).push_back(file);
    }
  }
  co_return request;
}

Task<Result<OverwriteScan>> merge_stored_files(ObjectReader& objects, const OverwriteScanRequest& request) {
  storage::SSTableReader reader(0);
  const auto open_streams = [&](const std::vector<storage::FileInfo>& files) {
    std::vector<std::unique_ptr<storage::PartitionStream>> streams;
    storage::add_file_streams(reader, objects.open_files(files), storage::create_scan_command(request.range),
                              storage::CachePolicy::bypass, streams);
    return streams;
  };
  auto streams = open_streams(request.late_files);
  // These may overwrite each other.
  streams.push_back(storage::merge_streams(open_streams(request.snapshot_files), false));
  const auto merged = storage::merge_streams_detecting_overwrites(std::move(streams));
  merged->enable_row_slices();
  while (!merged->has_overwrites()) {
    CO_ASSIGN_OR_RETURN(const auto chunk, co_await merged->read_chunk());
    if (!chunk) {
      break;
    }
    co_await maybe_yield();
  }
  co_return OverwriteScan{merged->has_overwrites()};
}

Task<Result<OverwriteScan>> request_overwrite_scan(BackupContext& context,
                                                   const OverwriteScanRequest& request,
                                                   std::stop_token stop) {
  std::vector<ShardKey> shards = context.list_shards();
  std::erase_if(shards, [&](ShardKey shard) { return !context.rpc.is_responsive(shard.first); });
  if (shards.empty()) {
    co_return make_error(ErrorCode::unavailable, "no node responds");
  }
  const auto [node, shard] = shards[context.runtime.random() % shards.size()];
  const rpc::CallOptions options{
      .timeout = compute_download_timeout(compute_total_bytes(request.snapshot_files) +
                                          compute_total_bytes(request.late_files)),
      .stop = stop};
  co_return co_await context.call_shard(node, shard, request, options);
}

}  // namespace

std::unexpected<Error> make_changed_data_error(std::string_view table_name, std::string_view reason) {
  return make_error(ErrorCode::not_found,
                    "the table {} can no longer be captured as it was when the backup started, because {}; "
                    "start a new backup",
                    table_name, reason);
}

Task<Result<>> check_late_capture(const topology::Topology& topology, const TableSchema& schema,
                                  const Capture& capture, WallTime snapshot_time) {
  CO_ASSIGN_OR_RETURN(const auto files, co_await capture.files.read_files());
  for (const std::uint32_t index : capture.late_file_indexes) {
    if (files[index].overwrite_time > snapshot_time) {
      co_return make_changed_data_error(
          get_qualified_name(schema),
          fmt::format("rows of tablet {} were overwritten or deleted", capture.range));
    }
  }
  // A compaction that purges a deletion together with its rows can leave no file that records it.
  for (const topology::TabletPointer& tablet : topology.list_tablets(schema.id, capture.range)) {
    if (std::max(tablet->next_purge_horizon, capture.basis.purge_horizon) >
        std::chrono::floor<std::chrono::seconds>(snapshot_time)) {
      co_return make_changed_data_error(
          get_qualified_name(schema),
          fmt::format("tablet {} may have purged later deletions", capture.range));
    }
  }
  co_return {};
}

Task<Result<>> scan_late_captures(BackupContext& context, RunningJob& job, const BackupManifest& manifest,
                                  GenerationLookup get_generation) {
  for (const TableBackup& table : manifest.tables) {
    if (std::ranges::all_of(table.captures,
                            [](const Capture& capture) { return capture.late_file_indexes.empty(); })) {
      continue;
    }
    const CaptureSet captures = co_await build_capture_set(table.captures);
    const auto scan_range = [&](TabletRange range) -> Task<Result<>> {
      co_await maybe_yield();
      CO_ASSIGN_OR_RETURN(auto request, co_await plan_overwrite_scan(captures, range));
      if (!request) {
        co_return {};
      }
      request->location = job.get_record().status.location;
      for (const auto* files : {&request->snapshot_files, &request->late_files}) {
        for (const storage::FileInfo& file : *files) {
          request->generations[file.id] = get_generation(file.id);
        }
      }
      CO_ASSIGN_OR_RETURN(const OverwriteScan scan, co_await job.retry([&] {
        return request_overwrite_scan(context, *request, job.get_stop_token());
      }));
      if (scan.has_overwrites) {
        co_return make_changed_data_error(
            get_qualified_name(table.schema),
            fmt::format("rows of tablet {} were overwritten or deleted", range));
      }
      co_return {};
    };
    CO_RETURN_IF_ERROR(
        co_await for_each_concurrently(table.ranges, context.list_shards().size() / 2, scan_range));
  }
  co_return {};
}

Task<Result<OverwriteScan>> scan_for_overwrites(BackupContext& context, OverwriteScanRequest request,
                                                rpc::CallContext call) {
  if (!request.range.is_valid()) {
    co_return make_error(ErrorCode::invalid_argument, "range has the invalid depth {} or index",
                         request.range.depth);
  }
  CO_ASSIGN_OR_RETURN(const auto store, context.stores.open_store(request.location));
  const StopScope scope(context.runtime.executor, call.stop, call.deadline);
  ObjectReader objects(*store, request.generations, {&context.runtime.executor, SchedulingClass::backup},
                       scope.get_token());
  auto scan =
      co_await run_in_class(SchedulingClass::backup, [&] { return merge_stored_files(objects, request); });
  co_await objects.close();
  co_return scan;
}

}  // namespace tabletdb::backup
