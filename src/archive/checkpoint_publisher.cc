#include "archive/checkpoint_publisher.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include "archive/base_keeper.h"
#include "archive/primary_fence.h"
#include "archive/stop_reports.h"
#include "archive/store_access_check.h"
#include "backup/stream/stream_reader.h"
#include "runtime/cluster_clock_wait.h"
#include "topology/node_list.h"

namespace tabletdb::archive {

namespace {

using backup::Checkpoint;

constexpr Duration round_interval = 2s;
constexpr Duration boundary_retry_delay = 100ms;
constexpr Duration report_timeout = 2s;
constexpr std::size_t report_concurrency = 64;
// A node that has not reported an interval by this age is left out, if the others have all its writes.
constexpr auto late_report_age = 15s;
// Then the writes that a node has not uploaded count as lost, so that a new base backup can begin.
constexpr Duration max_silence = 5min;
// A removed node uploads its last writes within this time, if it still runs.
constexpr Duration max_shutdown_duration = 30s;
constexpr auto max_checkpoint_duration = 1min;
constexpr auto max_store_failure_duration = 10s;
// Bounds the changes of the leader if the store refuses the checkpoints of every node.
constexpr Duration min_resignation_interval = 5min;
constexpr std::size_t max_boundary_count = 1024;
constexpr std::size_t max_boundary_count_with_horizons = 32;

std::string format_node_names(const topology::Topology& topology, const std::set<NodeId>& nodes) {
  const auto get_name = [&](NodeId node) { return topology::get_node_name(topology, node); };
  return fmt::format("{}", fmt::join(nodes | std::views::transform(get_name), ", "));
}

Error describe_wait(const topology::Topology& topology, const Coverage& coverage,
                    const NodeReports& reports) {
  std::string message =
      "the watermark waits for the writes of " + format_node_names(topology, coverage.pending_nodes);
  for (const ShardReport& shard : reports.at(*coverage.pending_nodes.begin()).shards) {
    if (!shard.error.empty()) {
      return {ErrorCode::unavailable, message + ": " + shard.error};
    }
  }
  return {ErrorCode::unavailable, std::move(message)};
}

void extend_checkpoint(Checkpoint& checkpoint, const Boundary& boundary, const Coverage& coverage) {
  checkpoint.interval.end = boundary.time;
  std::erase_if(checkpoint.hole_end_times,
                [&](const auto& hole) { return hole.second + backup::max_arrival_spread <= boundary.time; });
  for (const std::set<NodeId>* nodes : {&coverage.hole_nodes, &coverage.pending_nodes}) {
    for (const NodeId node : *nodes) {
      checkpoint.hole_end_times[node] = boundary.time;
    }
  }
  checkpoint.retired_nodes.insert(boundary.removed_nodes.begin(), boundary.removed_nodes.end());
  checkpoint.placement = boundary.placement;
  checkpoint.purge_horizons = boundary.purge_horizons;
}

void add_segments(Checkpoint& checkpoint, const NodeReports& reports) {
  for (const NodeReport& report : reports | std::views::values) {
    for (const ShardReport& shard : report.shards) {
      std::ranges::copy_if(shard.segments, std::back_inserter(checkpoint.segments),
                           [&](const SegmentInfo& segment) { return segment.overlaps(checkpoint.interval); });
    }
  }
}

std::vector<SchemaObservation> list_observations(const NodeReports& reports) {
  std::vector<SchemaObservation> observations;
  for (const NodeReport& report : reports | std::views::values) {
    for (const ShardReport& shard : report.shards) {
      std::ranges::copy(shard.observations, std::back_inserter(observations));
    }
  }
  return observations;
}

WallTime compute_last_time(const ShardReport& report) {
  WallTime time = report.end_time;
  for (const SegmentInfo& segment : report.segments) {
    time = std::max(time, segment.max_arrival_time);
  }
  for (const SchemaObservation& observation : report.observations) {
    time = std::max(time, observation.time);
  }
  return time;
}

// A restore imports files, so the stream lacks the rows of its tables.
void track_restores(Checkpoint& checkpoint, const topology::Topology& topology) {
  for (const auto& [id, table] : topology.get_tables()) {
    if (table->state == topology::TableState::restoring) {
      checkpoint.restoring_tables.insert(id);
    } else if (checkpoint.restoring_tables.erase(id) > 0 && table->state == topology::TableState::serving) {
      checkpoint.gap_cause =
          fmt::format("the table {}.{} was restored", table->schema.keyspace, table->schema.name);
    }
  }
}

}  // namespace

CheckpointPublisher::CheckpointPublisher(const ArchiveContext& context, topology::LeaderElection& election,
                                         SchemaHistory::Listener listener)
    : context_(context),
      election_(election),
      schema_history_(context, std::move(listener)),
      tasks_(context.runtime.executor) {
  tasks_.spawn(record_boundaries(tasks_.get_stop_token()));
  tasks_.spawn(publish_periodically(tasks_.get_stop_token()), SchedulingClass::flush);
  tasks_.spawn(keep_base_backups(tasks_.get_stop_token()));
  tasks_.spawn(enforce_local_fence(context_, tasks_.get_stop_token()));
  tasks_.spawn(enforce_fence(context_, election_, tasks_.get_stop_token()));
}

void CheckpointPublisher::accept_progress(const ReportRequest& request) {
  schema_history_.forget_until(request.published_time);
  std::erase_if(boundaries_,
                [&](const Boundary& boundary) { return boundary.time <= request.published_time; });
  if (!election_.is_leader() && request.progress.watermark_time >= progress_.watermark_time) {
    progress_ = request.progress;
  }
}

// It is a task of its own, so that a stalled store does not hide changes of the placement.
Task<> CheckpointPublisher::record_boundaries(std::stop_token stop) {
  Duration delay = round_interval;
  while (co_await sleep_for(std::exchange(delay, round_interval), stop)) {
    const ClockBounds now = context_.runtime.cluster_clock.get_bounds();
    if (!election_.is_leader() || !now.is_synchronized) {
      continue;
    }
    schema_history_.limit_times(now.lower);
    const std::uint64_t change_count = schema_history_.get_change_count();
    if (const Result<> refreshed = co_await context_.catalog.refresh_schema(stop); !refreshed) {
      continue;
    }
    // A change that the refresh has found can have been committed before or after `now`.
    if (schema_history_.get_change_count() != change_count) {
      delay = boundary_retry_delay;
      continue;
    }
    Boundary boundary = co_await create_boundary(now.lower);
    // Those of the previous round, which precede `now` by more than the uncertainty of an arrival time.
    if (context_.runtime.version_gate.is_active(5) && boundaries_.size() < max_boundary_count_with_horizons) {
      boundary.purge_horizons = purge_horizons_;
      purge_horizons_ = co_await collect_purge_horizons(context_.get_topology());
    }
    if (boundaries_.size() >= max_boundary_count) {
      boundaries_.pop_back();
    }
    boundaries_.push_back(std::move(boundary));
  }
}

Task<Boundary> CheckpointPublisher::create_boundary(WallTime time) {
  const auto topology = context_.get_topology();
  Boundary boundary{time, co_await compute_placement(topology)};
  for (const auto& [id, node] : topology->get_nodes()) {
    // It may have applied writes since `time`.
    if (node.is_removed() && removed_nodes_.contains(id)) {
      boundary.removed_nodes.insert(id);
    } else if (node.is_removed()) {
      removed_nodes_.insert(id);
    }
  }
  co_return boundary;
}

Task<> CheckpointPublisher::publish_periodically(std::stop_token stop) {
  while (co_await sleep_for(round_interval, stop)) {
    if (election_.is_leader()) {
      const Result<> result = co_await publish_checkpoints(stop);
      progress_.message = result ? base_message_ : result.error().message;
    } else {
      silence_start_times_.clear();
      store_failure_time_.reset();
    }
  }
}

Task<Result<>> CheckpointPublisher::publish_checkpoints(std::stop_token stop) {
  if (!std::exchange(has_store_failed_, false)) {
    store_failure_time_.reset();
  }
  Result<> result = track_store_result(
      co_await context_.use_store(std::bind_front(&CheckpointPublisher::read_checkpoints, this), stop));
  // Also after a failure, because the calls tell every node the progress.
  const NodeReports reports = co_await collect_reports(stop);
  if (result) {
    result = co_await check_cluster_time(stop);
  }
  if (result) {
    result = co_await publish_boundaries(
        reports, context_.runtime.cluster_clock.get_lower_bound() - late_report_age, stop);
  }
  if (has_store_failed_) {
    co_await resign_without_store(reports, stop);
  }
  co_return result;
}

Result<> CheckpointPublisher::track_store_result(Result<> result) {
  // Any leader would find the same damage.
  if (!result && result.error().code != ErrorCode::corruption) {
    has_store_failed_ = true;
    store_failure_time_ = store_failure_time_.value_or(context_.runtime.cluster_clock.get_lower_bound());
  }
  return result;
}

Task<> CheckpointPublisher::resign_without_store(const NodeReports& reports, std::stop_token stop) {
  if (context_.get_time() < next_resignation_time_ ||
      context_.runtime.cluster_clock.get_lower_bound() < *store_failure_time_ + max_store_failure_duration) {
    co_return;
  }
  if (co_await has_other_node_store_access(context_, reports, *store_failure_time_, std::move(stop))) {
    context_.runtime.logger.warn(
        "continuous backup: this node resigns as the leader, because only others reach the store");
    next_resignation_time_ = context_.get_time() + min_resignation_interval;
    co_await election_.resign();
  }
}

Task<Result<>> CheckpointPublisher::publish_shutdown(std::stop_token stop) {
  CO_RETURN_IF_ERROR(
      co_await context_.use_store(std::bind_front(&CheckpointPublisher::read_checkpoints, this), stop));
  CO_ASSIGN_OR_RETURN(NodeReports reports,
                      co_await read_shutdown_reports(context_, *newest_checkpoint_, stop));
  // Finds the last schema changes, and the nodes that have started again.
  const StopScope refresh_scope(context_.runtime.executor, stop, context_.get_time() + report_timeout);
  CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_schema(refresh_scope.get_token()));
  backup::StreamShutdown shutdown{.end_time = newest_checkpoint_->interval.end};
  for (auto& [node, report] : reports) {
    const topology::NodeRecord* record = context_.get_topology()->find_node(node);
    if (!std::ranges::all_of(report.shards,
                             [&](const ShardReport& shard) { return is_last_report(shard, *record); })) {
      continue;
    }
    const Bytes contents = encode_stored(report.shards.front());
    shutdown.report_hashes[context_.get_stop_key(node, 0)] = XXH3_64bits(contents.data(), contents.size());
    for (ShardReport& shard : report.shards) {
      shutdown.end_time = std::max(shutdown.end_time, compute_last_time(shard));
      extend_report_forever(shard);
    }
  }
  schema_history_.limit_times(shutdown.end_time);
  std::erase_if(boundaries_, [&](const Boundary& boundary) { return boundary.time >= shutdown.end_time; });
  boundaries_.push_back(co_await create_boundary(shutdown.end_time));
  boundaries_.back().removed_nodes.clear();
  // Even if the checkpoints already reach the end, the other nodes must not be a quorum.
  const Checkpoint end{.interval = {shutdown.end_time, shutdown.end_time},
                       .placement = boundaries_.back().placement};
  // A majority could create tables.
  if (2 * shutdown.report_hashes.size() <= list_member_nodes(*context_.get_topology()).size() ||
      compute_coverage(end, {WallTime::max(), end.placement}, reports, *context_.get_topology())
          .may_have_gap) {
    co_return make_error(ErrorCode::aborted, "a quorum of nodes has not shut down");
  }
  CO_RETURN_IF_ERROR(co_await publish_boundaries(reports, WallTime::max(), stop));
  // An earlier release does not consume its report.
  if (newest_checkpoint_->interval.end < shutdown.end_time || !context_.runtime.version_gate.is_active(5)) {
    co_return {};
  }
  const auto write_shutdown = [&](backup::ObjectStore& store, std::stop_token store_stop) {
    return write_archive_object(store, get_shutdown_key(context_.settings.id), shutdown, store_stop);
  };
  co_return co_await context_.use_store(write_shutdown, stop);
}

Task<Result<>> CheckpointPublisher::publish_boundaries(const NodeReports& reports, WallTime late_time,
                                                       std::stop_token stop) {
  const std::vector<SchemaObservation> observations = list_observations(reports);
  schema_history_.apply_observations(observations);
  while (!stop.stop_requested()) {
    CO_ASSIGN_OR_RETURN(std::optional<Checkpoint> checkpoint, build_checkpoint(reports, late_time));
    if (!checkpoint) {
      break;
    }
    CO_RETURN_IF_ERROR(co_await add_schemas(*checkpoint, observations, stop));
    CO_RETURN_IF_ERROR(co_await write_checkpoint(*std::move(checkpoint), stop));
  }
  co_return {};
}

Task<Result<>> CheckpointPublisher::check_cluster_time(std::stop_token stop) {
  constexpr std::string_view gap_cause = "the cluster time was set back";
  const WallTime end = newest_checkpoint_->interval.end;
  if (get_guaranteed_upper_bound(context_.runtime) >= end - tabletdb::max_clock_uncertainty) {
    co_return {};
  }
  if (newest_checkpoint_->gap_cause != gap_cause) {
    Checkpoint gap = *newest_checkpoint_;
    gap.interval = {end, end + 1us};
    gap.gap_cause = gap_cause;
    CO_RETURN_IF_ERROR(co_await write_checkpoint(std::move(gap), std::move(stop)));
  }
  co_return make_error(ErrorCode::unavailable,
                       "{}, and reaches the watermark in {} s; to back up the writes until then, disable the "
                       "continuous backup and enable it again",
                       gap_cause, (end - context_.runtime.cluster_clock.get_lower_bound()) / 1s);
}

Task<Result<>> CheckpointPublisher::read_checkpoints(backup::ObjectStore& store, std::stop_token stop) {
  const StreamSettings& settings = context_.settings;
  if (!newest_checkpoint_ || newest_checkpoint_->interval.end < progress_.watermark_time) {
    CO_ASSIGN_OR_RETURN(const auto end, co_await backup::find_watermark(store, settings.id, stop));
    read_start_time_ = end.value_or(settings.start_time) - backup::max_arrival_spread;
  }
  CO_ASSIGN_OR_RETURN(const auto names,
                      co_await backup::list_checkpoints(store, settings.id, read_start_time_, stop));
  for (const backup::CheckpointName& name : names) {
    if (known_checkpoints_.contains(name.key)) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(Checkpoint checkpoint, co_await backup::read_checkpoint(store, name.key, stop));
    known_checkpoints_[name.key] = name.interval.end;
    add_listed_segments(listed_intervals_, checkpoint);
    if (newest_checkpoint_) {
      Checkpoint other = *newest_checkpoint_;
      if (other.interval.end > checkpoint.interval.end) {
        std::swap(other, checkpoint);
      }
      for (const auto& [node, end_time] : other.hole_end_times) {
        checkpoint.hole_end_times[node] = std::max(checkpoint.hole_end_times[node], end_time);
      }
      checkpoint.complete_since = std::max(checkpoint.complete_since, other.complete_since);
    }
    set_newest_checkpoint(std::move(checkpoint));
  }
  if (!newest_checkpoint_) {
    // No node has stored the writes from before the start.
    newest_checkpoint_ = {.interval = {settings.start_time, settings.start_time},
                          .complete_since = settings.start_time};
    for (const auto& [id, node] : context_.get_topology()->get_nodes()) {
      newest_checkpoint_->hole_end_times[id] = settings.start_time;
    }
  }
  co_return {};
}

Task<NodeReports> CheckpointPublisher::collect_reports(std::stop_token stop) {
  const auto topology = context_.get_topology();
  NodeReports reports;
  const auto add_report = [&](const topology::NodeRecord& node) -> Task<Result<>> {
    if (!newest_checkpoint_ || !newest_checkpoint_->retired_nodes.contains(node.id)) {
      NodeReport report = co_await collect_report(node, stop);
      reports[node.id] = std::move(report);
    }
    co_return {};
  };
  std::ignore = co_await for_each_concurrently(topology->get_nodes() | std::views::values, report_concurrency,
                                               add_report);
  co_return reports;
}

Task<NodeReport> CheckpointPublisher::collect_report(topology::NodeRecord node, std::stop_token stop) {
  const ReportRequest request{
      context_.settings.id,
      newest_checkpoint_ ? newest_checkpoint_->interval.end : context_.settings.start_time, progress_};
  NodeReport report{.shards = std::vector<ShardReport>(node.shard_count)};
  const auto add_shard = [&](ShardIndex shard) -> Task<Result<>> {
    Result<ShardReport> result = make_error(ErrorCode::unavailable, "the node was removed");
    if (!node.is_removed()) {
      result = co_await context_.rpc.call(node.get_address(shard), request,
                                          {.timeout = report_timeout, .stop = stop});
    }
    if (result) {
      report.shards[shard] = *std::move(result);
      co_return {};
    }
    report.is_silent = true;
    ShardReport& last = report.shards[shard];
    last =
        (co_await read_stop_report(context_, node.id, shard, stop, report_timeout)).value_or(ShardReport());
    last.error = result.error().message;
    if (node.is_removed() && is_last_report(last, node)) {
      extend_report_forever(last);
    }
    co_return {};
  };
  std::ignore = co_await for_each_concurrently(std::views::iota(ShardIndex{0}, node.shard_count),
                                               node.shard_count, add_shard);
  if (report.is_silent) {
    const TimePoint start = silence_start_times_.try_emplace(node.id, context_.get_time()).first->second;
    report.is_final =
        context_.get_time() - start >= (node.is_removed() ? max_shutdown_duration : max_silence);
  } else {
    silence_start_times_.erase(node.id);
  }
  co_return report;
}

Result<std::optional<Checkpoint>> CheckpointPublisher::build_checkpoint(const NodeReports& reports,
                                                                        WallTime late_time) const {
  const auto topology = context_.get_topology();
  const WallTime start = newest_checkpoint_->interval.end;
  Checkpoint checkpoint = *newest_checkpoint_;
  checkpoint.interval.start = start;
  withdraw_empty_holes(checkpoint, reports, listed_intervals_);
  for (const Boundary& boundary : boundaries_) {
    if (boundary.time <= checkpoint.interval.end) {
      continue;
    }
    // The reports were requested from the nodes that were known before this boundary.
    const auto is_unasked = [&](NodeId node) { return !reports.contains(node); };
    if (std::ranges::any_of(boundary.placement.replica_nodes, is_unasked)) {
      break;
    }
    const Coverage coverage = compute_coverage(checkpoint, boundary, reports, *topology);
    const bool is_gap = !coverage.gap_nodes.empty();
    const bool is_first = checkpoint.interval.end == start;
    if (!coverage.pending_nodes.empty() && boundary.time > late_time) {
      break;
    }
    if (coverage.may_have_gap && !is_gap) {
      if (is_first) {
        return std::unexpected(describe_wait(*topology, coverage, reports));
      }
      break;
    }
    if (is_first) {
      checkpoint.gap_cause =
          is_gap ? "the store lacks writes of " + format_node_names(*topology, coverage.gap_nodes) : "";
    } else if (is_gap == checkpoint.gap_cause.empty() || boundary.time - start > max_checkpoint_duration) {
      break;
    }
    extend_checkpoint(checkpoint, boundary, coverage);
  }
  if (checkpoint.interval.end == start) {
    return std::nullopt;
  }
  add_segments(checkpoint, reports);
  return checkpoint;
}

Task<Result<>> CheckpointPublisher::add_schemas(Checkpoint& checkpoint,
                                                std::span<const SchemaObservation> observations,
                                                std::stop_token stop) {
  for (const SchemaObservation& observation : observations) {
    if (observation.change_count <= checkpoint.schema_change_count ||
        observation.time > checkpoint.interval.end || checkpoint.schemas.empty()) {
      continue;
    }
    checkpoint.restoring_tables.insert(observation.restoring_tables.begin(),
                                       observation.restoring_tables.end());
  }
  std::vector<backup::SchemaVersion>& schemas = checkpoint.schemas;
  if (!schemas.empty()) {
    schemas = {{checkpoint.interval.start, schemas.back().key}};
  }
  const auto add_schema = [&](WallTime time, std::string key) {
    // The previous checkpoint has decided the schema at its end.
    schemas.push_back(
        {schemas.empty() ? checkpoint.interval.start : std::max(time, checkpoint.interval.start + 1us),
         std::move(key)});
  };
  std::vector<SchemaHistory::Change> changes = schema_history_.list_changes(checkpoint.interval);
  // The schema at a boundary is known. Only the uncertainty of its time puts an unknown one before it.
  while (!changes.empty() && !changes.back().topology) {
    changes.pop_back();
  }
  for (const SchemaHistory::Change& change : changes) {
    if (!change.topology) {
      if (change.change_count > checkpoint.schema_change_count) {
        add_schema(change.time, backup::get_unknown_schema_key(context_.settings.id));
      }
      continue;
    }
    // The previous leader has seen a later schema sooner than this node. The last change follows a refresh.
    if (change.change_count < checkpoint.schema_change_count && &change != &changes.back()) {
      context_.runtime.sync_points.mark("archive.skipped_old_schema");
      continue;
    }
    checkpoint.schema_change_count = change.change_count;
    track_restores(checkpoint, *change.topology);
    const Bytes contents = encode_stored(create_schema_snapshot(*change.topology));
    const XXH128_hash_t hash = XXH3_128bits(contents.data(), contents.size());
    const std::string key = fmt::format(
        "{}/{:016x}{:016x}", get_stream_directory(context_.settings.id, "schemas"), hash.high64, hash.low64);
    if (!schemas.empty() && schemas.back().key == key) {
      continue;
    }
    const auto write_snapshot = [&](backup::ObjectStore& store,
                                    std::stop_token store_stop) -> Task<Result<>> {
      CO_RETURN_IF_ERROR(co_await write_compressed_object(store, key, contents, store_stop));
      co_return co_await write_compressed_object(store, backup::get_copy_key(key), contents, store_stop);
    };
    CO_RETURN_IF_ERROR(track_store_result(co_await context_.use_store(write_snapshot, stop)));
    add_schema(change.time, key);
  }
  co_return {};
}

Task<Result<>> CheckpointPublisher::write_checkpoint(Checkpoint checkpoint, std::stop_token stop) {
  const StreamId stream = context_.settings.id;
  const WallTime end = checkpoint.interval.end;
  const bool is_gap = !checkpoint.gap_cause.empty();
  const bool is_initial = checkpoint.complete_since == checkpoint.interval.start && !progress_.watermark_time;
  if (is_gap) {
    checkpoint.complete_since = end;
  }
  const ClockBounds now = context_.runtime.cluster_clock.get_bounds();
  // A listing returns the copy with the even nonce.
  const std::string key = get_checkpoint_key(stream, checkpoint, context_.runtime.random() & ~1ULL,
                                             now.is_synchronized ? std::optional(now.upper) : std::nullopt);
  const auto put_checkpoint = [&](backup::ObjectStore& store, std::stop_token store_stop) -> Task<Result<>> {
    if (const backup::Hour hour = backup::get_hour(end); hour != marked_hour_) {
      const std::string hour_key = get_hour_key(stream, hour);
      CO_RETURN_IF_ERROR(co_await write_compressed_object(store, hour_key, {}, store_stop));
      CO_RETURN_IF_ERROR(
          co_await write_compressed_object(store, backup::get_copy_key(hour_key), {}, store_stop));
      marked_hour_ = hour;
    }
    const Bytes contents = encode_stored(checkpoint);
    const std::array keys{key, backup::get_checkpoint_copy_key(key)};
    co_return co_await for_each_concurrently(keys, keys.size(), [&](const std::string& copy_key) {
      return write_compressed_object(store, copy_key, contents, store_stop);
    });
  };
  CO_RETURN_IF_ERROR(track_store_result(co_await context_.use_store(put_checkpoint, std::move(stop))));
  if (is_gap && !is_initial && checkpoint.gap_cause != newest_checkpoint_->gap_cause) {
    context_.runtime.logger.warn("continuous backup has a gap, because {}; a new base backup follows",
                                 checkpoint.gap_cause);
  }
  known_checkpoints_[key] = end;
  add_listed_segments(listed_intervals_, checkpoint);
  set_newest_checkpoint(std::move(checkpoint));
  co_return {};
}

void CheckpointPublisher::set_newest_checkpoint(Checkpoint checkpoint) {
  const WallTime end = checkpoint.interval.end;
  if (checkpoint.gap_cause.empty()) {
    progress_.watermark_time = std::max(progress_.watermark_time, std::optional(end));
  } else if (progress_.watermark_time) {
    progress_.last_gap_end_time = end;
    progress_.last_gap_cause = checkpoint.gap_cause;
  }
  if (newest_checkpoint_ && newest_checkpoint_->complete_since != checkpoint.complete_since) {
    progress_.earliest_restore_time.reset();
  }
  read_start_time_ = end - backup::max_arrival_spread;
  std::erase_if(known_checkpoints_, [&](const auto& entry) { return entry.second <= read_start_time_; });
  checkpoint.segments = {};
  newest_checkpoint_ = std::move(checkpoint);
}

Task<> CheckpointPublisher::keep_base_backups(std::stop_token stop) {
  BaseKeeper keeper(context_);
  while (co_await sleep_for(round_interval, stop)) {
    // A leader that has yet to read the checkpoints of the previous one would miss its gaps.
    if (!election_.is_leader() || !newest_checkpoint_ ||
        newest_checkpoint_->interval.end != progress_.watermark_time ||
        context_.runtime.cluster_clock.get_upper_bound() < newest_checkpoint_->interval.end) {
      continue;
    }
    const WallTime complete_since = newest_checkpoint_->complete_since;
    const Result<WallTime> earliest_time =
        co_await keeper.ensure_base_backup({complete_since, newest_checkpoint_->interval.end}, stop);
    if (const WallTime loss_end_time = keeper.get_loss_end_time();
        loss_end_time > progress_.last_gap_end_time.value_or(complete_since)) {
      progress_.last_gap_end_time = loss_end_time;
      progress_.last_gap_cause = "the store has lost checkpoints";
      marked_hour_.reset();  // The loss of that object hides all checkpoints of its hour.
    }
    base_message_ = earliest_time ? "" : earliest_time.error().message;
    if (earliest_time && complete_since == newest_checkpoint_->complete_since) {
      progress_.earliest_restore_time = *earliest_time;
    } else if (!earliest_time && earliest_time.error().code == ErrorCode::not_found) {
      progress_.earliest_restore_time.reset();
    }
  }
}

}  // namespace tabletdb::archive
