// The digest (storage/table/row_hash.h) of what the sources of one scan store for the tokens that it has
// reached. Files and blocks have their digests at hand, so this costs little. Single shard.
#pragma once

#include "storage/read/scan_sources.h"
#include "storage/table/token_interval.h"

namespace tabletdb::scan {

class StoredDigest {
 public:
  // Wraps the memtable streams of `sources`, because only their chunks show which writes the scan has seen.
  // A chunk counts once the next one is requested. REQUIRES: this object outlives the streams' reads.
  explicit StoredDigest(storage::ScanSources& sources);
  StoredDigest(const StoredDigest&) = delete;
  StoredDigest& operator=(const StoredDigest&) = delete;

  // Returns nothing if a file has no digests. REQUIRES: exactly the chunks within `tokens` count.
  Task<Result<std::optional<std::uint64_t>>> finish(storage::TokenInterval tokens, std::stop_token stop);

 private:
  std::vector<storage::SourceFile> files_;
  std::shared_ptr<storage::SectionCache> cache_;
  std::uint64_t memtable_sum_ = 0;
};

}  // namespace tabletdb::scan
