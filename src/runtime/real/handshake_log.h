// Logs the failed TLS handshakes of a listener, at a bounded rate. Thread-safe, since connections change
// shards.
#pragma once

#include <mutex>

#include "base/result.h"
#include "base/time.h"
#include "runtime/logger.h"

namespace tabletdb::real {

class HandshakeLog {
 public:
  HandshakeLog(Logger logger, std::uint16_t port) : logger_(std::move(logger)), port_(port) {}

  void report_failure(const Error& error, TimePoint now) {
    const std::scoped_lock lock(mutex_);
    ++failure_count_;
    if (now >= next_log_time_) {
      next_log_time_ = now + 1s;
      logger_.warn("TLS handshake failed on port {} ({} so far): {}", port_, failure_count_, error);
    }
  }

 private:
  Logger logger_;
  std::uint16_t port_;
  std::mutex mutex_;
  std::uint64_t failure_count_ = 0;
  TimePoint next_log_time_;
};

}  // namespace tabletdb::real
