// The standby's half of a fence (archive/primary_fence.h): after a promotion, the old primary acknowledges no
// write that the standby lacks. One object serves one promotion on one leader. Single shard.
#pragma once

#include "backup/stream/stream_objects.h"

namespace tabletdb::backup {

class FenceRequest {
 public:
  // Asks the primary to refuse writes. Also succeeds if the primary cannot be fenced. Does nothing once it
  // has succeeded.
  Task<Result<>> send(ObjectStore& store, StreamId stream, TimePoint now, std::stop_token stop);

  // Absent unless the request is in the store.
  [[nodiscard]] std::optional<TimePoint> get_send_time() const { return send_time_; }
  // Why the primary cannot be fenced, or an empty string.
  [[nodiscard]] const std::string& get_failure_cause() const { return failure_cause_; }

 private:
  std::optional<TimePoint> send_time_;
  std::optional<TimePoint> first_refusal_time_;
  std::string failure_cause_;
};

// Returns StreamFence::end_time, or nothing until the primary has obeyed a request.
Task<Result<std::optional<WallTime>>> find_fence_time(ObjectStore& store, StreamId stream,
                                                      std::stop_token stop);

}  // namespace tabletdb::backup
