// The durable record of a shard's replicas, live files and durable pins. It has two preallocated slots, so it
// works on a full disk: edits are appended to one slot until it is full, and then the other slot gets a
// checkpoint. The slots grow and shrink with the checkpoint. Single shard.
#pragma once

#include <functional>

#include "storage/log/disk_health.h"
#include "storage/log/group_committer.h"
#include "storage/log/manifest_state.h"
#include "storage/log/record_file.h"

namespace tabletdb::storage {

class Manifest {
 public:
  using Callback = std::move_only_function<void()>;

  Manifest(Runtime& runtime, DiskBudget& budget, DiskHealth& health, std::uint64_t slot_bytes);

  // Returns false if no checkpoint is readable. Writes nothing.
  Task<Result<bool>> load(std::string directory);
  // Fails with `corruption` if load() has found damage.
  [[nodiscard]] Result<> check_damage() const;
  // Precedes the first commit(). Writes no edit.
  Task<Result<>> make_writable();
  Task<> close();

  [[nodiscard]] const ManifestState& get_state() const { return state_; }
  [[nodiscard]] std::uint64_t get_size_bytes() const;
  // Of the durable edits that are not empty, since the manifest was created.
  [[nodiscard]] std::uint64_t get_edit_count() const { return edit_count_; }

  // Edits take effect in the order in which their tasks start. `on_durable` runs in the step in which the
  // state changes, so that memory changes in the same order.
  //
  // An edit that fails does not change the state, but a restart may find it until a later commit succeeds.
  // An empty one is retried in the background for that.
  Task<Result<>> commit(ManifestEdit edit, Callback on_durable = {});
  [[nodiscard]] bool has_failed_edits() const { return has_failed_edits_; }
  // Succeeds only when a restart cannot find an edit that has failed.
  Task<Result<>> discard_failed_edits();

 private:
  struct Batch {
    std::vector<ManifestEdit> edits;
    std::vector<Callback> callbacks;
  };

  [[nodiscard]] std::uint64_t get_usable_bytes(bool may_add_entries) const;
  [[nodiscard]] bool is_shrink_due() const;
  Result<> apply_frames(std::vector<Bytes> frames);
  Task<> retry_until_consistent();
  Task<Result<>> write_batch(Batch& batch);
  Task<Result<>> extend_slots(std::uint64_t checkpoint_bytes, bool adds_entries);
  Task<Result<>> write_checkpoint(const std::vector<ManifestEdit>& new_edits, std::uint64_t edit_count);

  Runtime& runtime_;
  DiskBudget& budget_;
  DiskHealth& health_;
  const std::uint64_t slot_bytes_;
  std::string directory_;
  std::vector<RecordFile> slots_;
  std::size_t active_slot_ = 0;
  bool has_failed_edits_ = false;
  ManifestState state_;
  std::uint64_t edit_count_ = 0;
  std::size_t checkpoint_entry_count_ = 0;
  GroupCommitter<Batch> committer_;
  TaskGroup retries_;
};

}  // namespace tabletdb::storage
