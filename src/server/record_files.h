// The node's durable copy of its boot count and of the newest records that it has seen. Two preallocated
// files are overwritten in turn, so a torn write leaves the previous copy, and a full disk accepts a new one.
// A file starts with a checkpoint of all records, and changes are appended until it is full. Runs on shard 0.
#pragma once

#include <array>
#include <variant>

#include "runtime/runtime.h"
#include "storage/log/durable_file.h"
#include "storage/log/group_committer.h"
#include "topology/metadata_store.h"
#include "topology/topology_view.h"

namespace tabletdb::server {

class RecordFiles {
 public:
  RecordFiles(Runtime& runtime, topology::TopologyView& view, const std::string& directory);

  // Applies the saved records, if any, to the view. Changes no file.
  Task<Result<>> load();
  // Saves the view in the background after each change, and charges the files to `budget`, which outlives
  // this.
  void start(storage::DiskBudget& budget);
  Task<> close();

  [[nodiscard]] std::uint64_t get_boot_count() const { return saved_boot_count_; }
  // These return when the view is durable. Unless `is_required`, they also succeed, and save nothing, if the
  // records have outgrown the files on a full disk: the work that waits for them is what frees space.
  Task<Result<>> save_boot_count(std::uint64_t boot_count);
  Task<Result<>> save_view(bool is_required = false);

 private:
  // Encoding all records of a large cluster takes seconds on a busy shard, for which no cleanup should wait.
  struct PreparedCheckpoint {
    std::optional<std::vector<topology::KeyValue>> entries;  // Absent while they are encoded.
    std::vector<topology::TopologyUpdate> later_updates;
  };

  void record_update(const topology::TopologyUpdate& update);
  void update_charge();
  Task<> save_changes();
  Task<> prepare_checkpoint_if_due();
  PreparedCheckpoint take_checkpoint();
  Task<Result<>> write_next_frame();
  Task<Result<>> grow_file(std::size_t file_index, std::uint64_t checkpoint_bytes);

  Runtime& runtime_;
  topology::TopologyView& view_;
  std::array<storage::DurableFile, 2> files_;
  std::array<std::uint64_t, 2> file_bytes_{};
  storage::DiskBudget* budget_ = nullptr;
  storage::DiskBudget::Charge charge_;
  std::uint64_t sequence_ = 0;                  // Of the newest frame, whose write may have failed.
  std::size_t current_index_ = 0;               // Has the newest durable frame.
  std::optional<std::uint64_t> append_offset_;  // Absent if the next frame must be a checkpoint.
  Bytes unsynced_contents_;                     // Of the loaded file, until the first save.
  std::vector<topology::TopologyUpdate> unsaved_updates_;
  std::optional<PreparedCheckpoint> next_checkpoint_;
  topology::TopologyView::Subscription subscription_;
  std::uint64_t boot_count_ = 0;
  std::uint64_t saved_boot_count_ = 0;
  std::shared_ptr<const topology::Topology> saved_snapshot_;
  storage::GroupCommitter<std::monostate> committer_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::server
