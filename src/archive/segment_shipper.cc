#include "archive/segment_shipper.h"

#include "archive/stop_reports.h"
#include "backup/stream/stream_reader.h"
#include "runtime/retry.h"

namespace tabletdb::archive {

namespace {

constexpr Duration segment_interval = 5s;
constexpr std::chrono::seconds max_segment_pause{10};
constexpr Duration finish_timeout = 10s;
constexpr RetryPolicy upload_retry_policy{100ms, 2s};
// Bounds the step that compresses a block.
constexpr std::size_t target_block_bytes = 64 * kibibyte;
constexpr std::size_t target_segment_bytes = 4 * mebibyte;
constexpr std::uint64_t min_upload_bytes_per_second = 256 * kibibyte;
// Without a leader, a shard remembers about a day.
constexpr std::size_t max_report_entry_count = 16'384;
// The monotonic clock and the cluster time diverge by less than 1 in this many.
constexpr int clock_rate_tolerance = 1000;
// Covers the uncertainty of the cluster time that a node finds later.
constexpr Duration unsynchronized_response_delay = 100ms;

// The bounds of the cluster time at `age` before `now`.
ClockBounds compute_earlier_bounds(ClockBounds now, Duration age) {
  const auto offset = std::chrono::duration_cast<WallTime::duration>(age);
  const auto error = offset / clock_rate_tolerance;
  return {now.lower - offset - error, now.upper - offset + error};
}

bool has_batch_log_entry(BytesView encoded) {
  Result<Partition> partition = decode<Partition>(encoded);
  return !partition || !coordinator::extract_live_entries({*std::move(partition)}).empty();
}

bool is_from_client(messages::WriteOrigin origin) {
  return origin == messages::WriteOrigin::client || origin == messages::WriteOrigin::logged_deletion;
}

bool is_next_boot(const std::optional<topology::BootId>& previous,
                  const std::optional<topology::BootId>& next) {
  return previous && next && previous->epoch == next->epoch && previous->sequence + 1 == next->sequence;
}

}  // namespace

SegmentShipper::SegmentShipper(const ArchiveContext& context, ShipperOptions options)
    : context_(context),
      options_(options),
      creation_time_(context.get_time()),
      report_{.boot = options.boot},
      // The backup class yields to clients, which would let a saturated shard fall behind.
      tasks_(context.runtime.executor, SchedulingClass::flush) {
  tasks_.spawn(seal_periodically(tasks_.get_stop_token()));
  tasks_.spawn(upload_segments(tasks_.get_stop_token()));
}

Task<bool> SegmentShipper::finish() {
  // The estimate of the cluster time expires during a slow shutdown, but its lower bound stays valid.
  if (!read_cluster_time() && (early_writes_.get_size_bytes() > 0 || open_segment_.is_discarded)) {
    co_return false;
  }
  if (sealed_time_) {
    seal_segment(context_.runtime.cluster_clock.get_lower_bound());
  }
  const StopScope scope(context_.runtime.executor, {}, context_.get_time() + finish_timeout);
  const auto is_uploaded = [this] { return has_read_previous_report_ && sealed_segments_.empty(); };
  co_await changed_.wait_until(is_uploaded, scope.get_token());
  co_await tasks_.close();
  if (!is_uploaded() || !follows_report_) {
    context_.runtime.logger.warn("continuous backup: {} bytes were not uploaded before the shutdown: {}",
                                 sealed_bytes_, report_.error);
    co_return false;
  }
  if (context_.runtime.version_gate.is_active(5)) {
    report_.log_position = options_.get_log_position();
  }
  const Result<> result = co_await write_stop_report(report_, scope.get_token());
  if (!result) {
    context_.runtime.logger.warn("continuous backup: cannot record the shutdown: {}", result.error());
  }
  co_return result.has_value();
}

Task<Result<>> SegmentShipper::write_stop_report(const ShardReport& report, std::stop_token stop) const {
  const ShardAddress& address = context_.rpc.get_local_address();
  const auto write_report = [&](backup::ObjectStore& store, std::stop_token store_stop) {
    return write_archive_object(store, context_.get_stop_key(address.node, address.shard), report,
                                store_stop);
  };
  co_return co_await context_.use_store(write_report, std::move(stop));
}

Task<bool> SegmentShipper::wait_for_previous_report(std::stop_token stop) {
  co_await changed_.wait_until([this] { return has_read_previous_report_; }, std::move(stop));
  co_return has_read_previous_report_;
}

Result<> SegmentShipper::check_write(messages::WriteOrigin origin) const {
  if (is_fenced_ && is_from_client(origin)) {
    return make_error(ErrorCode::aborted, "the cluster is fenced, because its standby was promoted");
  }
  return {};
}

// The arrival time is between the sending of a request and its response.
void SegmentShipper::begin_writes(TimePoint receive_time) {
  const topology::TablePointer& log = context_.catalog.get_view().get_snapshot()->find_batch_log();
  batch_log_ = log ? std::optional(log->schema.id) : std::nullopt;
  const std::optional<ClockBounds> now = read_cluster_time();
  if (!now) {
    arrival_time_.reset();
    response_time_ = context_.get_time() + unsynchronized_response_delay;
    return;
  }
  if (open_segment_.frames.size() >= std::min(target_segment_bytes, options_.max_buffered_bytes / 4)) {
    seal_segment(now->lower);
  }
  const WallTime time =
      std::max(now->lower, compute_earlier_bounds(*now, context_.get_time() - receive_time).upper);
  const auto delay = time - now->lower;
  response_time_ = context_.get_time() + delay + (delay / clock_rate_tolerance);
  arrival_time_ = std::max(time, *sealed_time_ + 1us);
}

TimePoint SegmentShipper::add_write(TableId table, messages::WriteOrigin origin, BytesView partition) {
  using enum messages::WriteOrigin;
  const bool is_batch_log = table == batch_log_;
  const bool is_copy = !is_from_client(origin);
  // The replay of a batch first writes its entry to a quorum, as a repair. An idle cluster deletes entries,
  // and a promotion waits for a stream without writes.
  if (is_batch_log && is_copy && (origin != repair || !has_batch_log_entry(partition))) {
    return TimePoint::min();
  }
  // A copy can spread an unacknowledged write that only a crashed node had. A large catch-up must leave room
  // for the writes of clients.
  if (!is_batch_log && is_copy && get_buffered_bytes() + partition.size() > options_.max_buffered_bytes / 2) {
    return TimePoint::min();
  }
  if (get_buffered_bytes() > options_.max_buffered_bytes) {
    discard_open_segment();
  } else if (arrival_time_) {
    append_write({*arrival_time_, table, is_batch_log, partition});
  } else {
    const auto age = std::chrono::duration_cast<WallTime::duration>(context_.get_time() - creation_time_);
    early_writes_.add_write({WallTime(age), table, is_batch_log, partition});
  }
  open_segment_.has_client_write |= !is_copy;
  return is_copy && !is_batch_log ? TimePoint::min() : response_time_;
}

std::optional<ClockBounds> SegmentShipper::read_cluster_time() {
  const ClockBounds now = context_.runtime.cluster_clock.get_bounds();
  if (!now.is_synchronized) {
    return std::nullopt;
  }
  if (!sealed_time_) {
    const ClockBounds creation_time = compute_earlier_bounds(now, context_.get_time() - creation_time_);
    sealed_time_ = creation_time.lower;
    max_creation_time_ = creation_time.upper;
  }
  // The segment from before a pause must not span it, because the leader would take that for writes during
  // it.
  if (const WallTime last_time = open_segment_.max_arrival_time;
      last_time > *sealed_time_ && last_time + max_segment_pause < now.lower) {
    seal_segment(last_time);
  }
  if (early_writes_.get_size_bytes() > 0) {
    stamp_early_writes(now);
  }
  return now;
}

void SegmentShipper::stamp_early_writes(ClockBounds now) {
  const Bytes block = early_writes_.take_block();
  open_segment_.has_client_write = true;  // The block does not say.
  const Duration uptime = context_.get_time() - creation_time_;
  const auto writes = backup::parse_block(block);
  for (backup::ArchivedWrite write : writes.value()) {
    const ClockBounds bounds = compute_earlier_bounds(now, uptime - write.arrival_time.time_since_epoch());
    write.arrival_time = std::max(write.is_batch_log ? bounds.lower : bounds.upper, *sealed_time_ + 1us);
    append_write(write);
  }
}

void SegmentShipper::append_write(const backup::ArchivedWrite& write) {
  if (open_segment_.is_discarded) {
    return;
  }
  open_segment_.min_arrival_time = std::min(open_segment_.min_arrival_time, write.arrival_time);
  open_segment_.max_arrival_time = std::max(open_segment_.max_arrival_time, write.arrival_time);
  block_.add_write(write);
  if (block_.get_size_bytes() >= target_block_bytes) {
    compress_block();
  }
}

void SegmentShipper::compress_block() {
  if (const Result<Bytes> frame = compressor_.compress_block(block_.take_block())) {
    open_segment_.frames += *frame;
  } else {
    discard_open_segment();
  }
}

std::uint64_t SegmentShipper::get_buffered_bytes() const {
  return sealed_bytes_ + open_segment_.frames.size() + early_writes_.get_size_bytes();
}

void SegmentShipper::discard_open_segment() {
  if (!open_segment_.is_discarded) {
    context_.runtime.sync_points.mark("archive.discarded_writes");
    open_segment_ = {.is_discarded = true};
    std::ignore = block_.take_block();
    std::ignore = early_writes_.take_block();
  }
}

void SegmentShipper::seal_segment(WallTime time) {
  if (block_.get_size_bytes() > 0) {
    compress_block();
  }
  Segment segment = std::exchange(open_segment_, {});
  segment.interval = {*sealed_time_, std::max(time, *sealed_time_ + 1us)};
  sealed_time_ = segment.interval.end;
  // The first segment can be in flight. Joining the others bounds the queue while the store stalls.
  if (sealed_segments_.size() > 1 && segment.frames.empty() &&
      sealed_segments_.back().is_discarded == segment.is_discarded) {
    sealed_segments_.back().interval.end = segment.interval.end;
    return;
  }
  segment.frames.shrink_to_fit();
  sealed_bytes_ += segment.frames.size() + sizeof(Segment);
  sealed_segments_.push_back(std::move(segment));
  changed_.notify_all();
}

Task<> SegmentShipper::seal_periodically(std::stop_token stop) {
  while (co_await sleep_for(segment_interval, stop)) {
    if (const std::optional<ClockBounds> now = read_cluster_time()) {
      seal_segment(now->lower);
    }
  }
}

Task<bool> SegmentShipper::repeat_until_success(std::function<Task<Result<>>()> attempt,
                                                std::stop_token stop) {
  for (Retry retry(context_.runtime.random, upload_retry_policy, stop);;) {
    const Result<> result = co_await attempt();
    if (!result && report_.error.empty() && !stop.stop_requested()) {
      context_.runtime.logger.warn("continuous backup: cannot upload: {}", result.error());
    }
    report_.error = result ? "" : result.error().message;
    if (result) {
      co_return true;
    }
    if (const bool has_next_attempt = co_await retry.wait(); !has_next_attempt) {
      co_return false;
    }
  }
}

Task<> SegmentShipper::upload_segments(std::stop_token stop) {
  has_read_previous_report_ = co_await continue_previous_report(stop);
  if (!has_read_previous_report_) {
    co_return;
  }
  changed_.notify_all();
  const ShardAddress& address = context_.rpc.get_local_address();
  while (co_await changed_.wait_until([this] { return !sealed_segments_.empty(); }, stop) ==
         WaitStatus::ready) {
    const Segment& segment = sealed_segments_.front();
    std::string key;
    if (!segment.frames.empty()) {
      const WallTime end = segment.interval.end;
      key = fmt::format(
          "{}/{:017}-{}-{}-{:016x}", get_segment_directory(context_.settings.id, backup::get_hour(end)),
          end.time_since_epoch().count(), address.node, address.shard, context_.runtime.random());
      key += segment.has_client_write ? "" : backup::copy_segment_suffix;
      if (const bool is_done =
              co_await repeat_until_success([&] { return upload_segment(segment, key, stop); }, stop);
          !is_done) {
        co_return;
      }
    }
    add_to_report(segment, std::move(key));
    sealed_bytes_ -= segment.frames.size() + sizeof(Segment);
    sealed_segments_.pop_front();
    changed_.notify_all();
  }
}

// A shard applies no write before its first process, or between a shutdown and its next process.
Task<bool> SegmentShipper::continue_previous_report(std::stop_token stop) {
  if (!options_.is_process_start) {
    co_return true;
  }
  const ShardAddress& address = context_.rpc.get_local_address();
  ShardReport previous;
  const auto read_store = [&]() -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(previous, co_await read_stop_report(context_, address.node, address.shard, stop));
    const auto find_watermark = [&](backup::ObjectStore& store, std::stop_token store_stop) {
      return backup::find_watermark(store, context_.settings.id, store_stop);
    };
    CO_ASSIGN_OR_RETURN(const auto watermark, co_await context_.use_store(find_watermark, stop));
    stored_end_time_ = std::max(previous.end_time, watermark.value_or(WallTime::min()));
    co_return {};
  };
  if (const bool is_read = co_await repeat_until_success(read_store, stop); !is_read) {
    co_return false;
  }
  // Without its boot, the report no longer says that the shard is stopped.
  const auto previous_boot = std::exchange(previous.boot, std::nullopt);
  if (previous_boot) {
    const auto consume_report = [&] { return write_stop_report(previous, stop); };
    if (const bool is_consumed = co_await repeat_until_success(consume_report, stop); !is_consumed) {
      co_return false;
    }
  }
  follows_report_ = options_.is_new_shard;
  // A process with a full disk stores no boot id, and without etcd and the store only its writes show it.
  const auto previous_position = std::exchange(previous.log_position, std::nullopt);
  const bool may_lack_writes =
      previous_position ? previous_position != options_.initial_log_position : options_.follows_unstored_boot;
  if (is_next_boot(previous_boot, options_.boot) && !may_lack_writes) {
    std::ranges::move(report_.observations, std::back_inserter(previous.observations));
    report_ = std::move(previous);
    report_.boot = options_.boot;
    follows_report_ = true;
  }
  co_return true;
}

Task<Result<>> SegmentShipper::upload_segment(const Segment& segment, const std::string& key,
                                              std::stop_token stop) {
  const auto put_segment = [&](backup::ObjectStore& store, std::stop_token store_stop) -> Task<Result<>> {
    if (const backup::Hour hour = backup::get_hour(segment.interval.end); hour != marked_hour_) {
      CO_RETURN_IF_ERROR(co_await backup::write_compressed_object(
          store, get_hour_key(context_.settings.id, hour), {}, store_stop));
      marked_hour_ = hour;
    }
    co_return co_await store.put_whole_object(key, segment.frames, store_stop);
  };
  co_await context_.runtime.sync_points.reach("archive.before_upload", stop);
  CO_RETURN_IF_ERROR(check_stop(stop));
  const std::chrono::seconds transfer_time(segment.frames.size() / min_upload_bytes_per_second);
  co_return co_await context_.use_store(put_segment, std::move(stop), store_timeout + transfer_time);
}

void SegmentShipper::add_to_report(const Segment& segment, std::string key) {
  WallTime start = std::exchange(follows_report_, true) ? report_.end_time : segment.interval.start;
  report_.end_time = std::max(report_.end_time, segment.interval.end);
  if (segment.is_discarded) {
    return;
  }
  std::vector<TimeInterval>& intervals = report_.covered_intervals;
  // The cluster time was set back, or the leader has left this node out. No checkpoint gets the writes up to
  // stored_end_time_, so a hole follows it.
  if (stored_end_time_ > max_creation_time_) {
    start = std::max(start, stored_end_time_ + 1us);
    report_.end_time = std::max(report_.end_time, stored_end_time_ + 1us);
  }
  if (start < report_.end_time) {
    if (intervals.empty() || intervals.back().end != start) {
      intervals.push_back({start, start});
    }
    intervals.back().end = report_.end_time;
  }
  if (!key.empty()) {
    report_.segments.push_back(
        {std::move(key), segment.frames.size(), segment.min_arrival_time, segment.max_arrival_time});
  }
  if (report_.segments.size() > max_report_entry_count) {
    forget_until(report_.segments.front().max_arrival_time);
  }
}

void SegmentShipper::add_observation(SchemaObservation observation) {
  if (report_.observations.size() < max_report_entry_count) {
    report_.observations.push_back(std::move(observation));
  }
}

void SegmentShipper::forget_until(WallTime time) {
  std::erase_if(report_.observations,
                [&](const SchemaObservation& observation) { return observation.time <= time; });
  std::erase_if(report_.segments,
                [&](const SegmentInfo& segment) { return segment.max_arrival_time <= time; });
  std::erase_if(report_.covered_intervals,
                [&](const TimeInterval& interval) { return interval.end <= time; });
  for (TimeInterval& interval : report_.covered_intervals) {
    interval.start = std::max(interval.start, time);
  }
}

}  // namespace tabletdb::archive
