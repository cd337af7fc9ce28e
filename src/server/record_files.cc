#include "server/record_files.h"

#include <xxhash.h>

#include "topology/metadata_keys.h"
#include "topology/metadata_recovery.h"

namespace tabletdb::server {

namespace {

constexpr std::uint64_t min_file_bytes = 16 * kibibyte;
// Frames share no block, so a torn write damages no earlier frame.
constexpr std::uint64_t frame_alignment = 4 * kibibyte;
constexpr Duration save_interval = 100ms;
constexpr Duration save_retry_delay = 1s;

// A frame is the header, the encoded SavedState and padding. The frames of a file have consecutive sequences.
struct FrameHeader {
  std::uint64_t payload_bytes = 0;
  std::uint64_t checksum = 0;

  [[nodiscard]] std::uint64_t get_frame_bytes() const {
    return (sizeof(FrameHeader) + payload_bytes + frame_alignment - 1) / frame_alignment * frame_alignment;
  }
};

struct SavedState {
  std::uint64_t sequence = 0;
  std::uint64_t boot_count = 0;
  std::vector<topology::KeyValue> entries;
};

// load() needs a key only for the type of its record, which has the id too.
void remove_record_id(std::string& key) {
  for (const std::string_view prefix :
       {topology::tablet_prefix, topology::table_prefix, topology::node_prefix}) {
    if (key.starts_with(prefix)) {
      key.resize(prefix.size());
    }
  }
}

Task<> append_entries(Executor& executor, std::vector<topology::KeyValue>& entries,
                      std::vector<topology::TopologyUpdate> updates) {
  TaskGroup encoder(executor, SchedulingClass::flush);
  encoder.spawn([&]() -> Task<> {
    for (topology::TopologyUpdate& update : updates) {
      std::vector<topology::KeyValue> encoded = co_await topology::encode_records(std::move(update));
      for (topology::KeyValue& entry : encoded) {
        remove_record_id(entry.key);
        entries.push_back(std::move(entry));
      }
    }
  });
  co_await encoder.join();
}

Task<Bytes> encode_frame(Executor& executor, SavedState state,
                         std::vector<topology::TopologyUpdate> updates) {
  co_await append_entries(executor, state.entries, std::move(updates));
  const Bytes payload = encode_stored(state);
  const FrameHeader header{payload.size(), XXH3_64bits(payload.data(), payload.size())};
  Bytes frame = Bytes(reinterpret_cast<const char*>(&header), sizeof header) + payload;
  frame.resize(header.get_frame_bytes());
  co_return frame;
}

// Combines the frames before the first torn or obsolete one. The sequence is 0 if there is none.
Result<SavedState> decode_file(BytesView contents) {
  SavedState state;
  for (FrameHeader header; contents.size() >= sizeof header;
       contents.remove_prefix(std::min(header.get_frame_bytes(), contents.size()))) {
    std::memcpy(&header, contents.data(), sizeof header);
    const BytesView payload = contents.substr(sizeof header, header.payload_bytes);
    if (header.checksum != XXH3_64bits(payload.data(), payload.size())) {
      break;
    }
    ASSIGN_OR_RETURN(SavedState frame, decode_stored<SavedState>(payload));
    if (state.sequence != 0 && frame.sequence != state.sequence + 1) {
      break;
    }
    state.sequence = frame.sequence;
    state.boot_count = frame.boot_count;
    std::ranges::move(frame.entries, std::back_inserter(state.entries));
  }
  return state;
}

}  // namespace

RecordFiles::RecordFiles(Runtime& runtime, topology::TopologyView& view, const std::string& directory)
    : runtime_(runtime),
      view_(view),
      files_{{{runtime, directory + "/records-0"}, {runtime, directory + "/records-1"}}},
      subscription_(view.subscribe([this](const auto& update) { record_update(update); })),
      committer_(runtime.executor, [this](std::monostate&) { return write_next_frame(); }),
      tasks_(runtime.executor) {}

void RecordFiles::record_update(const topology::TopologyUpdate& update) {
  unsaved_updates_.push_back(update);
  if (next_checkpoint_) {
    next_checkpoint_->later_updates.push_back(update);
  }
}

Task<Result<>> RecordFiles::load() {
  SavedState newest;
  for (const std::size_t file_index : {0, 1}) {
    const Result<Bytes> contents =
        co_await read_whole_file(runtime_.file_system, files_[file_index].get_path());
    if (!contents && contents.error().code == ErrorCode::not_found) {
      continue;
    }
    Result<SavedState> state = contents.and_then(decode_file);
    if (!state) {
      co_return make_error(state.error().code, "{}: {}", files_[file_index].get_path(), state.error());
    }
    file_bytes_[file_index] = contents->size();
    if (state->sequence > newest.sequence) {
      newest = *std::move(state);
      unsynced_contents_ = *contents;
      current_index_ = file_index;
    }
  }
  sequence_ = newest.sequence;
  boot_count_ = saved_boot_count_ = newest.boot_count;
  topology::TopologyUpdate update;
  CO_RETURN_IF_ERROR(co_await topology::append_records({.entries = std::move(newest.entries)}, update));
  view_.apply(update);
  co_return {};
}

void RecordFiles::start(storage::DiskBudget& budget) {
  budget_ = &budget;
  update_charge();
  tasks_.spawn(save_changes());
}

void RecordFiles::update_charge() {
  if (budget_ != nullptr) {
    charge_.reset();
    charge_ = budget_->add_charge({.allocated_bytes = file_bytes_[0] + file_bytes_[1]});
  }
}

Task<> RecordFiles::close() {
  if (tasks_.get_task_count() > 0) {
    std::ignore = co_await save_view();
  }
  co_await tasks_.close();
  co_await committer_.close();
}

Task<Result<>> RecordFiles::save_boot_count(std::uint64_t boot_count) {
  boot_count_ = boot_count;
  return save_view();
}

Task<Result<>> RecordFiles::save_view(bool is_required) {
  const Result<> result = co_await committer_.commit();
  co_return !result && result.error().code == ErrorCode::disk_full && !is_required ? Result<>() : result;
}

Task<> RecordFiles::save_changes() {
  const std::stop_token stop = tasks_.get_stop_token();
  const auto has_changed = [this] { return view_.get_snapshot() != saved_snapshot_; };
  for (bool has_failed = false;
       co_await view_.get_change_condition().wait_until(has_changed, stop) == WaitStatus::ready;) {
    const Result<> result = co_await committer_.commit();
    if (!std::exchange(has_failed, !result) && !result) {
      runtime_.logger.warn("cannot save the records: {}", result.error());
    }
    co_await prepare_checkpoint_if_due();
    if (!co_await sleep_for(result ? save_interval : save_retry_delay, stop)) {
      break;
    }
  }
}

Task<> RecordFiles::prepare_checkpoint_if_due() {
  if (next_checkpoint_ || append_offset_ <= file_bytes_[current_index_] / 8 * 7) {
    co_return;
  }
  next_checkpoint_.emplace();
  std::vector<topology::TopologyUpdate> updates{topology::list_records(*view_.get_snapshot())};
  co_await runtime_.sync_points.reach("server.records.before_encode_checkpoint", tasks_.get_stop_token());
  std::vector<topology::KeyValue> entries;
  co_await append_entries(runtime_.executor, entries, std::move(updates));
  next_checkpoint_->entries = std::move(entries);
}

RecordFiles::PreparedCheckpoint RecordFiles::take_checkpoint() {
  if (next_checkpoint_ && next_checkpoint_->entries) {
    return *std::exchange(next_checkpoint_, std::nullopt);
  }
  return {std::vector<topology::KeyValue>(), {topology::list_records(*view_.get_snapshot())}};
}

Task<Result<>> RecordFiles::write_next_frame() {
  if (!unsynced_contents_.empty()) {
    // The previous process may have left this copy only in the page cache, and the other is overwritten next.
    CO_RETURN_IF_ERROR(co_await files_[current_index_].write_by_path(0, unsynced_contents_));
    Bytes().swap(unsynced_contents_);
  }
  const std::shared_ptr<const topology::Topology> snapshot = view_.get_snapshot();
  if (snapshot == saved_snapshot_ && boot_count_ == saved_boot_count_) {
    co_return {};
  }
  const SavedState state{++sequence_, boot_count_};
  std::vector<topology::TopologyUpdate> updates = std::exchange(unsaved_updates_, {});
  // It stays absent after a failure, because `updates` is then lost.
  std::optional<std::uint64_t> offset = std::exchange(append_offset_, std::nullopt);
  std::size_t file_index = current_index_;
  Bytes frame;
  if (offset) {
    frame = co_await encode_frame(runtime_.executor, state, std::move(updates));
  }
  if (!offset || *offset + frame.size() > file_bytes_[file_index]) {
    PreparedCheckpoint checkpoint = take_checkpoint();
    SavedState full_state{state.sequence, state.boot_count, *std::move(checkpoint.entries)};
    frame =
        co_await encode_frame(runtime_.executor, std::move(full_state), std::move(checkpoint.later_updates));
    file_index = 1 - current_index_;
    offset = 0;
    CO_RETURN_IF_ERROR(co_await grow_file(file_index, frame.size()));
  }
  CO_RETURN_IF_ERROR(co_await files_[file_index].write_by_path(*offset, frame));
  current_index_ = file_index;
  append_offset_ = *offset + frame.size();
  saved_boot_count_ = state.boot_count;
  saved_snapshot_ = snapshot;
  co_return {};
}

Task<Result<>> RecordFiles::grow_file(std::size_t file_index, std::uint64_t checkpoint_bytes) {
  CO_RETURN_IF_ERROR(co_await files_[file_index].open_or_create());
  // A file grows before it must, so that a full disk finds unused space in it.
  const std::uint64_t preferred_bytes = std::max(min_file_bytes, 2 * checkpoint_bytes);
  const bool takes_spare_space =
      budget_ == nullptr ? file_bytes_[file_index] == 0
                         : file_bytes_[file_index] < checkpoint_bytes * 3 / 2 &&
                               storage::SpaceReservation(*budget_, storage::SpacePriority::recovery)
                                   .grow(preferred_bytes - file_bytes_[file_index]);
  const std::uint64_t size_bytes = takes_spare_space ? preferred_bytes : checkpoint_bytes;
  if (size_bytes <= file_bytes_[file_index]) {
    co_return {};
  }
  const std::uint64_t old_size_bytes = std::exchange(file_bytes_[file_index], size_bytes);
  update_charge();
  if (!co_await files_[file_index].write_zeros(old_size_bytes, size_bytes)) {
    file_bytes_[file_index] = old_size_bytes;
    update_charge();
  }
  co_return {};
}

}  // namespace tabletdb::server
