// Whether the disk takes one shard's writes. A full disk is not a failing one. Single shard.
#pragma once

#include "base/result.h"
#include "runtime/clock.h"

namespace tabletdb::storage {

class DiskHealth {
 public:
  explicit DiskHealth(const Clock& clock) : clock_(clock) {}

  // Ignores every code but `io`.
  void record_error(const Error& error) {
    if (error.code == ErrorCode::io) {
      ++error_count_;
      last_message_ = error.message;
      recovery_time_ = clock_.get_time() + recovery_delay;
    }
  }
  [[nodiscard]] std::uint64_t get_error_count() const { return error_count_; }
  // Returns the message of the last error while that is recent, and otherwise an empty string.
  [[nodiscard]] std::string get_failure() const {
    return clock_.get_time() < recovery_time_ ? last_message_ : "";
  }

 private:
  // Longer than the delay between retries, so that a lasting failure is reported without gaps.
  static constexpr Duration recovery_delay = 15s;

  const Clock& clock_;
  std::uint64_t error_count_ = 0;
  std::string last_message_;
  TimePoint recovery_time_;
};

}  // namespace tabletdb::storage
