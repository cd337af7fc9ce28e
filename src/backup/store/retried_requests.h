// The requests to one location that have failed and are being repeated. Their callers see no error, so this
// is how a job learns what it waits for. Single shard.
#pragma once

#include <list>
#include <optional>

#include "base/result.h"
#include "base/time.h"

namespace tabletdb::backup {

class RetriedRequests {
  struct Failure {
    TimePoint first_time;
    Error last_error;
  };

 public:
  // Lists one request from its first failure until it is destroyed.
  class Entry {
   public:
    explicit Entry(RetriedRequests& requests) : failures_(requests.failures_), position_(failures_.end()) {}
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() {
      if (position_ != failures_.end()) {
        failures_.erase(position_);
      }
    }

    void record_failure(Error error, TimePoint now) {
      if (position_ == failures_.end()) {
        position_ = failures_.insert(failures_.end(), {.first_time = now});
      }
      position_->last_error = std::move(error);
    }

   private:
    std::list<Failure>& failures_;
    std::list<Failure>::iterator position_;
  };

  // The last error of the request that has failed for the longest, unless that is so brief as to be routine.
  [[nodiscard]] std::optional<Error> find_lasting_error(TimePoint now) const {
    if (failures_.empty() || now < failures_.front().first_time + min_reported_duration) {
      return std::nullopt;
    }
    return failures_.front().last_error;
  }

 private:
  static constexpr Duration min_reported_duration = 1s;

  std::list<Failure> failures_;
};

}  // namespace tabletdb::backup
