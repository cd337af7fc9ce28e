// Reads every live SSTable of a shard once in each period, so that damage in a file that nothing else reads
// is found while the other replicas are intact. Internal to storage. Single shard.
//
// The id of a file selects its time in the period. So there is no position to store, and a restart or a move
// of the file does not change its turn.
#pragma once

#include "runtime/rate_limiter.h"
#include "storage/files/file_registry.h"

namespace tabletdb::storage {

class FileScrubber {
 public:
  FileScrubber(Runtime& runtime, FileRegistry& registry) : runtime_(runtime), registry_(registry) {}

  // Ends when `stop` is triggered. Damage goes to the DamageMonitor. REQUIRES: `period` is positive.
  Task<> run(Duration period, std::stop_token stop);
  [[nodiscard]] std::uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  // Returns nothing unless the file is live and not known to be damaged.
  [[nodiscard]] std::optional<FilePin> try_pin_live_file(FileId file) const;
  Task<> scrub_file(FileId file, std::stop_token stop);

  Runtime& runtime_;
  FileRegistry& registry_;
  RateLimiter rate_limiter_{runtime_.executor};
  std::uint64_t scrubbed_bytes_ = 0;
};

}  // namespace tabletdb::storage
