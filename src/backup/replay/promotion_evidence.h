// Decides whether a standby has every write that its primary has acknowledged. Only the primary's objects
// prove that, in the primary's own time: neither silence nor the standby's clock does. It fences a primary
// that is idle, stopped or declared lost, but none that is seen to go on without the standby.
// One object serves one promotion on one leader. Single shard.
#pragma once

#include "backup/replay/fence_request.h"

namespace tabletdb::backup {

// The state of a replay that has reached the end of what it can replay.
struct ReplayEnd {
  WallTime replayed_time;
  WallTime last_arrival_time;   // An upper bound, for the writes in the segments that it has read.
  Duration silence_duration{};  // For which the store was readable, and had no new checkpoint.
  std::string gap_description;  // Empty unless a gap follows.
  TimePoint time;               // Of this node.
};

class PromotionEvidence {
 public:
  // Call before each listing of the checkpoints. REQUIRES: the promotion has begun.
  Task<Result<>> read_initial_watermark(ObjectStore& store, StreamId stream, std::stop_token stop);
  void add_checkpoints(std::span<const CheckpointName> names);

  // Returns nothing while evidence can still appear, an empty string if the replay is complete, and otherwise
  // why writes can be missing.
  Task<Result<std::optional<std::string>>> find_verdict(ObjectStore& store, StreamId stream, ReplayEnd end,
                                                        bool accepts_data_loss, std::stop_token stop);
  [[nodiscard]] const FenceRequest& get_fence() const { return fence_; }

 private:
  // Requests the fence, and returns a verdict as above. REQUIRES: the primary runs without clients.
  Task<Result<std::optional<std::string>>> fence_idle_primary(ObjectStore& store, StreamId stream,
                                                              const ReplayEnd& end, std::stop_token stop);

  FenceRequest fence_;
  std::optional<WallTime> initial_watermark_;
  std::optional<WallTime> target_time_;  // Follows the start of the promotion.
  // The end of the first checkpoint that would have given target_time_, if it had a creation time.
  std::optional<WallTime> undated_end_time_;
};

}  // namespace tabletdb::backup
