#include "backup/capture/capture_mirror.h"

#include "backup/objects/file_object.h"
#include "runtime/stop_scope.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t mirrored_rack_count = 3;
constexpr std::size_t max_mirror_count = 256;
constexpr std::size_t max_mirror_count_for_each_shard = 8;
constexpr Duration mirror_retry_delay = 2s;
constexpr Duration stored_file_check_timeout = 2s;
constexpr std::size_t stored_file_check_concurrency = 8;
constexpr Duration stranded_poll_interval = 250ms;
// A shard with stranded files is likely to have more after its next move.
constexpr Duration shard_watch_duration = 10s;
// A mirror may fetch this multiple of the bytes that it frees.
constexpr std::uint64_t max_fetched_bytes_factor = 2;
// The relative cost of fetching the files of a capture whose node is slow.
constexpr std::uint64_t slow_capture_cost = 8;

// The files of one mirror, by the index of their capture.
struct MirrorPlan {
  std::vector<std::pair<std::size_t, std::vector<storage::FileInfo>>> parts;
  std::uint64_t fetched_bytes = 0;
  std::uint64_t cost = 0;
};

std::vector<MirrorPlan> list_mirror_plans(const std::vector<LoadedCapture>& captures) {
  std::vector<MirrorPlan> plans{{{{0, captures[0].files}}}};
  for (std::size_t base = 1; base < captures.size(); ++base) {
    for (std::size_t other = 0; other < captures.size(); ++other) {
      if (other != base) {
        plans.push_back(
            {{{base, captures[base].files}, {other, list_distinct_files(captures[other], captures[base])}}});
      }
    }
  }
  return plans;
}

std::string_view get_node_rack(const topology::Topology& topology, NodeId id) {
  const topology::NodeRecord* node = topology.find_node(id);
  return node != nullptr ? node->rack : std::string_view();
}

}  // namespace

void CaptureMirror::watch_shard(ShardKey shard) {
  if (!context_.runtime.version_gate.is_active(5)) {
    failure_time_ = context_.get_time();
  } else if (watched_shards_.insert(shard).second) {
    tasks_.spawn(run_watch(shard));
  }
}

Task<> CaptureMirror::run_watch(ShardKey shard) {
  const rpc::CallOptions options{.stop = tasks_.get_stop_token()};
  const ListStrandedPinsRequest request{job_.get_record().status.id};
  for (TimePoint end_time = context_.get_time() + shard_watch_duration;
       context_.get_time() < end_time && !options.stop.stop_requested();) {
    auto pins = co_await context_.call_shard(shard.first, shard.second, request, options);
    if (pins && !pins->files.empty()) {
      end_time = context_.get_time() + shard_watch_duration;
      co_await start_mirrors(shard, *std::move(pins));
    }
    co_await sleep_for(stranded_poll_interval, options.stop);
  }
  watched_shards_.erase(shard);
}

Task<> CaptureMirror::start_mirrors(ShardKey shard, StrandedPins pins) {
  std::ranges::sort(pins.files, {},
                    [](const StrandedFile& file) { return std::pair(file.table, file.first_token); });
  std::vector<StrandedRange> ranges;
  for (const StrandedFile& file : pins.files) {
    if (ranges.empty() || ranges.back().tablet->table != file.table ||
        !ranges.back().key.second.contains(file.first_token)) {
      std::optional<StrandedRange> range = find_range(shard, file);
      co_await maybe_yield();
      if (!range) {
        failure_time_ = context_.get_time();
        continue;
      }
      range->release = {job_.get_record().status.id, pins.adoption_number};
      ranges.push_back(*std::move(range));
    }
    if (ranges.back().key.second.contains(file.last_token)) {  // Otherwise another range needs it too.
      ranges.back().release.files.push_back(file.id);
      ranges.back().byte_count += file.size_bytes;
    }
  }
  for (StrandedRange& range : ranges) {
    TimePoint& retry_time = retry_times_.try_emplace({shard, range.key}, TimePoint::min()).first->second;
    if (range.byte_count > 0 && retry_time <= context_.get_time() &&
        mirror_counts_[shard] < max_mirror_count_for_each_shard &&
        tasks_.get_task_count() < watched_shards_.size() + max_mirror_count) {
      retry_time = no_deadline;
      ++mirror_counts_[shard];
      tasks_.spawn(run_mirror(std::move(range)));
    }
  }
}

std::optional<CaptureMirror::StrandedRange> CaptureMirror::find_range(ShardKey holder,
                                                                      const StrandedFile& file) const {
  const auto topology = context_.get_topology();
  const std::optional<SpareGroup> group = collector_.find_spare_group(file.table, file.first_token);
  const topology::TabletPointer tablet = topology->find_tablet(file.table, file.first_token);
  if (!group || !tablet) {
    return std::nullopt;
  }
  // Pins stay in their rack only under this placement.
  std::map<std::string_view, const Capture*> captures_by_rack{
      {get_node_rack(*topology, group->spare.node), &group->spare}};
  for (const Capture* capture : group->captures) {
    if (!can_derive_capture(*capture, group->spare) ||
        !captures_by_rack.emplace(get_node_rack(*topology, capture->node), capture).second) {
      return std::nullopt;
    }
  }
  std::map<std::string_view, ShardKey> replicas_by_rack;
  for (const topology::ReplicaLocation& replica : tablet->replicas) {
    replicas_by_rack[get_node_rack(*topology, replica.node)] = {replica.node, replica.shard};
  }
  const std::string_view rack = get_node_rack(*topology, holder.first);
  if (captures_by_rack.size() != mirrored_rack_count || tablet->replicas.size() != mirrored_rack_count ||
      !std::ranges::equal(captures_by_rack | std::views::keys, replicas_by_rack | std::views::keys) ||
      !replicas_by_rack.contains(rack) || replicas_by_rack[rack] == holder) {
    return std::nullopt;
  }
  if (replicas_by_rack[rack].first == captures_by_rack[rack]->node) {
    return std::nullopt;  // That node has copied the files to the holder, to free its own disk.
  }
  StrandedRange range{{group->table_index, group->spare.range},
                      holder,
                      {*captures_by_rack.extract(rack).mapped()},
                      tablet,
                      replicas_by_rack[rack]};
  for (const Capture* capture : captures_by_rack | std::views::values) {
    range.captures.push_back(*capture);
  }
  return range;
}

Task<> CaptureMirror::run_mirror(StrandedRange range) {
  const Result<bool> has_own_capture = co_await create_mirror(range);
  Result<ReleasedPins> result;
  if (!has_own_capture) {
    result = std::unexpected(has_own_capture.error());
  } else {
    if (!*has_own_capture) {
      released_captures_.emplace(range.key.first, range.key.second, range.captures.front().slot);
      release_time_ = context_.get_time();
    }
    const rpc::CallOptions options{.stop = tasks_.get_stop_token()};
    co_await context_.runtime.sync_points.reach("backup.captures_mirrored", options.stop);
    result = co_await context_.call_shard(range.holder.first, range.holder.second, range.release, options);
  }
  if (!result) {
    context_.runtime.logger.debug("backup {}: node {} keeps the files of tablet {}: {}", range.release.backup,
                                  context_.get_node_name(range.holder.first), range.key.second,
                                  result.error());
    failure_time_ = context_.get_time();
  }
  // After a release, a listing that was in flight still has the files.
  retry_times_[{range.holder, range.key}] =
      context_.get_time() + (result ? stranded_poll_interval : mirror_retry_delay);
  --mirror_counts_[range.holder];
}

Task<Result<bool>> CaptureMirror::create_mirror(const StrandedRange& range) {
  std::vector<LoadedCapture> captures;
  std::vector<storage::FileInfo> all_files;
  for (const Capture& capture : range.captures) {
    CO_ASSIGN_OR_RETURN(LoadedCapture loaded, co_await load_capture(capture));
    all_files.append_range(captures.emplace_back(std::move(loaded)).files);
  }
  std::set<FileId> pinned_files;
  CO_RETURN_IF_ERROR(co_await request_pins(range, std::move(all_files), std::nullopt, pinned_files));

  std::vector<MirrorPlan> plans = list_mirror_plans(captures);
  for (MirrorPlan& plan : plans) {
    for (const auto& [index, files] : plan.parts) {
      const std::uint64_t byte_count = compute_total_bytes(list_unpinned_files(files, pinned_files));
      const bool is_slow = index == 0 || is_released(range.key.first, range.captures[index]);
      plan.fetched_bytes += byte_count;
      plan.cost += byte_count * (is_slow ? slow_capture_cost : 1);
    }
  }
  std::erase_if(plans, [&](const MirrorPlan& plan) {
    return plan.fetched_bytes > max_fetched_bytes_factor * range.byte_count;
  });
  std::ranges::stable_sort(plans, {}, &MirrorPlan::cost);
  for (const MirrorPlan& plan : plans) {
    bool is_complete = true;
    for (const auto& [index, files] : plan.parts) {
      if (is_complete) {
        CO_ASSIGN_OR_RETURN(is_complete, co_await fetch_files(range, index, files, pinned_files));
      }
    }
    if (is_complete) {
      const bool has_own_capture = list_unpinned_files(captures.front().files, pinned_files).empty();
      co_return has_own_capture;
    }
  }
  co_return make_error(ErrorCode::unavailable, "node {} could complete none of {} mirrors",
                       context_.get_node_name(range.target.first), plans.size());
}

Task<Result<bool>> CaptureMirror::fetch_files(const StrandedRange& range, std::size_t capture_index,
                                              const std::vector<storage::FileInfo>& files,
                                              std::set<FileId>& pinned_files) {
  for (const ShardKey& source : list_sources(range, capture_index)) {
    CO_RETURN_IF_ERROR(co_await request_pins(range, files, source, pinned_files));
  }
  // A dropped file is deleted after its upload. The index learns that late, and of a spare file never.
  const std::vector<storage::FileInfo> missing_files = list_unpinned_files(files, pinned_files);
  const StopScope scope(context_.runtime.executor, tasks_.get_stop_token(),
                        context_.get_time() + stored_file_check_timeout);
  const auto check_file = [&](const storage::FileInfo& file) -> Task<Result<>> {
    const bool is_stored = co_await is_file_stored_(file, scope.get_token());
    if (!is_stored) {
      co_return make_error(ErrorCode::not_found, "file {} is not stored", file.id);
    }
    pinned_files.insert(file.id);
    co_return {};
  };
  const Result<> result =
      co_await for_each_concurrently(missing_files, stored_file_check_concurrency, check_file);
  co_return result.has_value();
}

// The pins can have followed a move of that replica, and the mirror of any other rack can have the files.
std::vector<ShardKey> CaptureMirror::list_sources(const StrandedRange& range,
                                                  std::size_t capture_index) const {
  const auto topology = context_.get_topology();
  const Capture& capture = range.captures[capture_index];
  std::vector<ShardKey> sources;
  for (const topology::ReplicaLocation& replica : range.tablet->replicas) {
    const bool is_in_rack = get_node_rack(*topology, replica.node) == get_node_rack(*topology, capture.node);
    sources.emplace(is_in_rack ? sources.begin() : sources.end(), replica.node, replica.shard);
  }
  const ShardKey holder = capture_index == 0 ? range.holder : ShardKey(capture.node, capture.shard);
  if (!std::ranges::contains(sources, holder)) {
    sources.insert(sources.begin() + 1, holder);
  }
  std::erase_if(sources, [&](const ShardKey& source) {
    return source == range.target || !context_.rpc.is_responsive(source.first);
  });
  return sources;
}

Task<Result<>> CaptureMirror::request_pins(const StrandedRange& range, std::vector<storage::FileInfo> files,
                                           std::optional<ShardKey> source, std::set<FileId>& pinned_files) {
  AdoptPinsRequest request{.backup = range.release.backup,
                           .table = range.tablet->table,
                           .location = job_.get_record().status.location,
                           .files = list_unpinned_files(std::move(files), pinned_files),
                           .sender_used_fraction = 1};
  if (request.files.empty()) {
    co_return {};
  }
  // Replicas share files after a rebuild.
  std::ranges::sort(request.files, {}, &storage::FileInfo::id);
  request.files.erase(std::ranges::unique(request.files, {}, &storage::FileInfo::id).begin(),
                      request.files.end());
  rpc::CallOptions options{.stop = tasks_.get_stop_token()};
  if (source) {
    request.copy_source =
        context_.get_topology()->find_address({.node = source->first, .shard = source->second});
    options.timeout = compute_download_timeout(compute_total_bytes(request.files));
  }
  CO_ASSIGN_OR_RETURN(
      const AdoptedPins adopted,
      co_await context_.call_shard(range.target.first, range.target.second, request, options));
  pinned_files.insert_range(adopted.files);
  co_return {};
}

std::vector<storage::FileInfo> CaptureMirror::list_unpinned_files(
    std::vector<storage::FileInfo> files, const std::set<FileId>& pinned_files) const {
  std::erase_if(files, [&](const storage::FileInfo& file) {
    return pinned_files.contains(file.id) || files_.is_stored(file.id);
  });
  return files;
}

}  // namespace tabletdb::backup
