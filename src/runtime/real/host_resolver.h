// Resolves host names without blocking a shard. A name keeps its last address while lookups fail or are slow,
// so an outage of DNS does not separate running nodes. Thread-safe.
#pragma once

#include <future>
#include <map>
#include <mutex>
#include <stop_token>

#include "base/result.h"
#include "runtime/task.h"

namespace tabletdb::real {

// Blocks. Returns the numeric address of `host`, and prefers IPv4.
[[nodiscard]] Result<std::string> look_up_host(const std::string& host);

class HostResolver {
 public:
  // Returns a numeric `host` unchanged. Fails with `unavailable`.
  Task<Result<std::string>> resolve_host(std::string host, TimePoint deadline, std::stop_token stop);

 private:
  struct Entry {
    Result<std::string> address = make_error(ErrorCode::unavailable, "the DNS lookup timed out");
    std::future<Result<std::string>> lookup;  // Valid while one is in flight.
    TimePoint start_time;
  };

  // Returns nothing while the caller should wait for a lookup.
  std::optional<Result<std::string>> poll_lookup(const std::string& host, TimePoint now, bool can_wait);

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace tabletdb::real
