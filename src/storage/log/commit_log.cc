#include "storage/log/commit_log.h"

#include <algorithm>
#include <numeric>

#include "base/codec.h"
#include "runtime/disk/disk_scheduler.h"
#include "storage/log/manifest.h"

namespace tabletdb::storage {

namespace {

// A frame is a sequence of entries: flags, the incarnation if is_first_piece, and a length-prefixed piece of
// the payload.
constexpr std::uint8_t is_first_piece = 1;
constexpr std::uint8_t is_last_piece = 2;
constexpr std::uint64_t max_entry_header_bytes = 1 + sizeof(IncarnationId) + 5;
constexpr std::uint64_t max_overhead_bytes = RecordFile::frame_header_bytes + max_entry_header_bytes;
// A further record has a header, and can leave the end of a segment unused.
static_assert(CommitLog::max_record_overhead_bytes >= max_entry_header_bytes + max_overhead_bytes);
// A larger new log is only allocated before the node starts, which saves it up to a second.
constexpr std::uint64_t max_immediate_prewrite_bytes = 32 * mebibyte;

// The annotation of a segment: what was durable when it was started.
struct LogInventory {
  std::uint64_t file_bytes = 0;
  std::uint64_t manifest_edit_count = 0;
  std::vector<LogPosition> end_positions;  // By segment index.
};

}  // namespace

LogHold& LogHold::operator=(LogHold&& other) noexcept {
  std::swap(log_, other.log_);
  std::swap(segments_, other.segments_);
  return *this;
}

LogHold::~LogHold() {
  for (auto mask = segments_.to_ulong(); mask != 0; mask &= mask - 1) {
    log_->release_hold(std::countr_zero(mask));
  }
}

void LogHold::merge(LogHold other) {
  const auto common_segments = segments_ & other.segments_;
  segments_ |= std::exchange(other.segments_, common_segments);
}

void LogHold::add_segment(std::size_t segment_index) {
  segments_.set(segment_index);
  log_->add_hold(segment_index);
}

struct CommitLog::PartialRecord {
  Location location;
  IncarnationId incarnation;
  Bytes payload;
  LogPosition continuation;  // Of the next piece.
};

CommitLog::CommitLog(Runtime& runtime, DiskBudget& budget, DiskHealth& health, const Manifest& manifest,
                     std::uint64_t segment_bytes)
    : runtime_(runtime),
      budget_(budget),
      health_(health),
      manifest_(manifest),
      segment_bytes_(segment_bytes),
      committer_(
          runtime.executor, [this](std::vector<Frame>& frames) { return write_frames(frames); },
          [this] { return runtime_.disk_scheduler.wait_for_commit(); }) {}

Task<Result<>> CommitLog::load(std::string directory, ReplayRecord replay_record) {
  directory_ = std::move(directory);
  std::uint64_t last_sequence = manifest_.get_state().get_max_log_position().segment_sequence;
  for (std::size_t index = 0; index < segment_count; ++index) {
    segments_.push_back({RecordFile(runtime_, budget_, fmt::format("{}/segment-{:02}", directory_, index))});
    CO_RETURN_IF_ERROR(co_await segments_.back().file.load_header());
    last_sequence = std::max(last_sequence, segments_.back().file.get_sequence());
  }
  next_position_ = {last_sequence + 1, 0};
  open_position_ = next_position_;

  std::vector<std::size_t> replay_order(segment_count);
  std::ranges::iota(replay_order, 0);
  std::ranges::sort(replay_order, {},
                    [&](std::size_t index) { return segments_[index].file.get_sequence(); });
  std::optional<PartialRecord> partial_record;
  for (const std::size_t index : replay_order) {
    CO_RETURN_IF_ERROR(co_await replay_segment(index, partial_record, replay_record));
  }
  co_return {};
}

Bytes CommitLog::encode_inventory(const RecordFile& file) const {
  return encode(LogInventory{
      file.get_size_bytes(), manifest_.get_edit_count(),
      segments_ | std::views::transform(&Segment::end_position) | std::ranges::to<std::vector>()});
}

Result<> CommitLog::check_inventory() const {
  const RecordFile& newest = std::ranges::max_element(segments_, {}, &Segment::end_position)->file;
  if (newest.get_annotation().empty()) {
    return {};
  }
  ASSIGN_OR_RETURN(const auto inventory, decode<LogInventory>(newest.get_annotation()));
  RETURN_IF_ERROR(newest.check_size(inventory.file_bytes));
  for (const auto& [segment, expected] : std::views::zip(segments_, inventory.end_positions)) {
    if (segment.end_position < expected) {
      return make_error(ErrorCode::corruption,
                        "{} ends at entry {} of sequence {}, but was synced up to entry {} of sequence {}",
                        segment.file.get_path(), segment.end_position.entry_index,
                        segment.end_position.segment_sequence, expected.entry_index,
                        expected.segment_sequence);
    }
  }
  if (manifest_.get_edit_count() < inventory.manifest_edit_count) {
    return make_error(ErrorCode::corruption, "the manifest has {} edits, but had {} when {} was started",
                      manifest_.get_edit_count(), inventory.manifest_edit_count, newest.get_path());
  }
  return {};
}

Result<> CommitLog::check_damage(bool must_exist) const {
  for (const Segment& segment : segments_) {
    RETURN_IF_ERROR(segment.file.check_damage());
    if (must_exist) {
      RETURN_IF_ERROR(segment.file.check_size(RecordFile::annotated_header_bytes));
    }
  }
  return check_inventory();
}

Task<Result<>> CommitLog::make_writable() {
  if (!check_inventory()) {
    RecordFile& newest = std::ranges::max_element(segments_, {}, &Segment::end_position)->file;
    newest.replace_annotation(encode_inventory(newest));
  }
  CO_RETURN_IF_ERROR(co_await runtime_.file_system.create_directories(directory_));
  const auto prewrite = segment_count * segment_bytes_ > max_immediate_prewrite_bytes ? Prewrite::deferred
                                                                                      : Prewrite::immediate;
  for (Segment& segment : segments_) {
    CO_RETURN_IF_ERROR(co_await segment.file.make_writable(segment_bytes_, prewrite));
  }
  CO_RETURN_IF_ERROR(co_await runtime_.file_system.sync_directory(directory_));
  prewriter_.spawn(prewrite_segments());
  co_return {};
}

// A segment that is used before this reaches its end only has slower syncs, once.
Task<> CommitLog::prewrite_segments() {
  for (Segment& segment : segments_) {
    while (segment.file.needs_prewrite()) {
      // A commit can wait for the mutex, so the wait for the disk comes before it.
      co_await runtime_.disk_scheduler.wait_for_turn(SchedulingClass::backup,
                                                     {DurableFile::prewrite_bytes, 1});
      if (prewriter_.get_stop_token().stop_requested()) {
        co_return;
      }
      const auto permit = co_await prewrite_mutex_.acquire();
      if (const Result<> result = co_await segment.file.prewrite_blocks(); !result) {
        runtime_.logger.warn("cannot prewrite the commit log: {}", result.error());
        co_return;
      }
    }
  }
}

Task<Result<>> CommitLog::replay_segment(std::size_t segment_index,
                                         std::optional<PartialRecord>& partial_record,
                                         const ReplayRecord& replay_record) {
  RecordFile& file = segments_[segment_index].file;
  CO_ASSIGN_OR_RETURN(const std::vector<Bytes> frames, co_await file.load_frames());
  LogPosition position{file.get_sequence(), 0};
  for (const Bytes& frame : frames) {
    for (ByteReader reader(frame); !reader.get_remaining().empty(); ++position.entry_index) {
      const auto flags = reader.read_little_endian<std::uint8_t>();
      if ((flags & is_first_piece) != 0) {
        partial_record = {.location = {position, LogHold(*this)}, .continuation = position};
        decode_value(reader, partial_record->incarnation);
      }
      const BytesView piece = reader.read_length_prefixed();
      if (reader.has_failed()) {
        co_return make_error(ErrorCode::corruption, "entry {} of commit log segment {} is malformed",
                             position.entry_index, segment_index);
      }
      // A record with a missing piece was either never durable or has been released.
      if (!partial_record || partial_record->continuation != position) {
        continue;
      }
      partial_record->payload += piece;
      partial_record->location.hold.add_segment(segment_index);
      partial_record->continuation = {position.segment_sequence + 1, 0};
      if ((flags & is_last_piece) != 0) {
        PartialRecord record = *std::exchange(partial_record, std::nullopt);
        CO_RETURN_IF_ERROR(replay_record(std::move(record.location), record.incarnation, record.payload));
      }
      co_await maybe_yield();
    }
  }
  durable_position_ = segments_[segment_index].end_position = position;
  co_return {};
}

Task<> CommitLog::close() {
  co_await prewriter_.close();
  co_await committer_.close();
  for (Segment& segment : segments_) {
    co_await segment.file.close();
  }
}

std::uint64_t CommitLog::get_size_bytes() const {
  std::uint64_t size_bytes = 0;
  for (const Segment& segment : segments_) {
    size_bytes += segment.file.get_size_bytes();
  }
  return size_bytes;
}

std::uint64_t CommitLog::get_segment_payload_bytes() const {
  return segment_bytes_ - RecordFile::annotated_header_bytes - max_overhead_bytes;
}

std::uint64_t CommitLog::get_max_payload_bytes() const {
  // Leaves out the current segment and some that unapplied writes may hold.
  return segment_count * 3 / 4 * get_segment_payload_bytes();
}

std::uint64_t CommitLog::get_next_frame_capacity() const {
  if (remaining_bytes_ == 0) {
    return 0;
  }
  const RecordFile& file = segments_[*current_segment_].file;
  return segment_bytes_ - std::min(segment_bytes_, file.get_padded_offset(segment_bytes_ - remaining_bytes_));
}

bool CommitLog::has_capacity(std::uint64_t payload_bytes) const {
  const std::uint64_t current_bytes =
      std::max(get_next_frame_capacity(), max_overhead_bytes) - max_overhead_bytes;
  return payload_bytes < current_bytes + (free_segment_count_ * get_segment_payload_bytes());
}

CommitLog::Frame& CommitLog::prepare_frame() {
  std::vector<Frame>& frames = committer_.get_open_batch();
  if (frames.empty()) {
    remaining_bytes_ = get_next_frame_capacity();
  }
  const bool needs_segment = remaining_bytes_ <= max_overhead_bytes;
  if (needs_segment) {
    const std::size_t index = std::ranges::find(segments_, 0U, &Segment::hold_count) - segments_.begin();
    add_hold(index);
    ++started_segment_count_;
    if (const auto previous_segment = std::exchange(current_segment_, index)) {
      release_hold(*previous_segment);
      next_position_ = {next_position_.segment_sequence + 1, 0};
    }
    remaining_bytes_ = segment_bytes_ - RecordFile::annotated_header_bytes;
  }
  if (needs_segment || frames.empty()) {
    frames.push_back({*current_segment_, next_position_.segment_sequence, needs_segment});
    frames.back().bytes.reserve(std::min(2 * last_frame_bytes_, remaining_bytes_));
    frames.back().bytes.resize(RecordFile::frame_header_bytes);
    remaining_bytes_ -= RecordFile::frame_header_bytes;
  }
  return frames.back();
}

CommitLog::Location CommitLog::append(IncarnationId incarnation, BytesView payload) {
  Location location{{}, LogHold(*this)};
  for (std::uint8_t flags = is_first_piece; (flags & is_last_piece) == 0;) {
    Frame& frame = prepare_frame();
    const std::size_t previous_size = frame.bytes.size();
    const BytesView piece = payload.substr(0, remaining_bytes_ - max_entry_header_bytes);
    payload.remove_prefix(piece.size());
    flags |= payload.empty() ? is_last_piece : 0;
    ByteWriter writer(frame.bytes);
    writer.write_little_endian(flags);
    if ((flags & is_first_piece) != 0) {
      encode_value(writer, incarnation);
      location.position = next_position_;
    }
    writer.write_length_prefixed(piece);
    flags &= is_last_piece;
    remaining_bytes_ -= frame.bytes.size() - previous_size;
    frame.end_entry_index = ++next_position_.entry_index;
    location.hold.add_segment(frame.segment_index);
  }
  return location;
}

Task<Result<>> CommitLog::write_frames(std::vector<Frame>& frames) {
  // Every frame is attempted, so that a later batch never appends to a segment that was not reset.
  Result<> outcome;
  for (Frame& frame : frames) {
    last_frame_bytes_ = frame.bytes.size();
    RecordFile& file = segments_[frame.segment_index].file;
    Result<> result;
    if (frame.is_first_in_segment) {
      const auto permit = co_await prewrite_mutex_.acquire();
      result = co_await file.reset(frame.segment_sequence, encode_inventory(file));
    }
    if (result) {
      result = co_await file.append_in_place(frame.bytes);
    }
    if (result) {
      durable_position_ = {frame.segment_sequence, frame.end_entry_index};
      segments_[frame.segment_index].end_position = durable_position_;
    } else {
      runtime_.logger.error("commit log write failed: {}", result.error());
      // Never `disk_full`, which tells the caller that nothing was logged.
      outcome = make_error(ErrorCode::io, "{}", result.error().message);
      health_.record_error(outcome.error());
      if (frame.segment_sequence == next_position_.segment_sequence) {
        remaining_bytes_ = 0;
      }
    }
  }
  co_return outcome;
}

void CommitLog::add_hold(std::size_t segment_index) {
  if (segments_[segment_index].hold_count++ == 0) {
    --free_segment_count_;
  }
}

void CommitLog::release_hold(std::size_t segment_index) {
  if (--segments_[segment_index].hold_count == 0) {
    ++free_segment_count_;
    segment_released_.notify_all();
  }
}

}  // namespace tabletdb::storage
