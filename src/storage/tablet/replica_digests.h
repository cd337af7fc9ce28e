// Digests (storage/table/row_hash.h) of the data of one replica, by which replicas find where they differ.
//
// Each row belongs to one time window. A window is either *summed* or *scanned*. A summed one has the digest
// of what is stored, mostly from the files' metadata, so an overwrite or a purge that only one replica has
// compacted makes it differ. The scanned ones are merged and compacted in memory first, and have a digest for
// each bucket of tokens. All digests of one query are from one set of files and memtables, so no data can
// escape it by a flush or compaction. Single shard.
#pragma once

#include "model/reconcile.h"
#include "model/schema.h"
#include "storage/tablet/tablet_replica.h"

namespace tabletdb::storage {

// Divides an interval of tokens into at most `max_count` buckets.
class TokenBuckets {
 public:
  TokenBuckets(TokenInterval tokens, std::size_t max_count);

  [[nodiscard]] std::size_t get_count() const { return get_index(tokens_.last) + 1; }
  [[nodiscard]] std::size_t get_index(Token token) const {
    return (static_cast<std::uint64_t>(token) - static_cast<std::uint64_t>(tokens_.first)) >> shift_;
  }
  [[nodiscard]] TokenInterval get_tokens(std::size_t index) const;

 private:
  TokenInterval tokens_;
  int shift_ = 0;
};

struct DigestScan {
  static constexpr std::size_t max_bucket_count = 8192;

  TokenInterval tokens;
  std::uint32_t bucket_count = 1;
  std::vector<std::int64_t> windows;  // Ascending. Empty for all.
  // Tombstones and expired data that these allow to purge have no hash.
  WallSeconds now;
  WallSeconds purge_horizon;
  LifetimeHorizon lifetime_horizon;
};

struct DigestQuery {
  TokenInterval tokens;
  CompactionOptions compaction;  // Defines the windows.
  // Earlier windows are left out, and so is the earlier data of the scanned ones.
  Timestamp min_timestamp = no_timestamp;
  std::uint64_t repaired_version = 0;  // For ReplicaDigests::unrepaired_timestamps.
  std::optional<DigestScan> scan;
};

struct WindowDigest {
  std::int64_t window = 0;
  std::uint64_t digest = 0;
  bool is_complete = true;  // False if a large file has no digest, so that the window must be scanned.
  // Of the files that are only in this window and reach the query's min_timestamp: an estimate of their bytes
  // from there on, and their number.
  std::uint64_t size_bytes = 0;
  std::uint32_t file_count = 0;
};

struct ReplicaDigests {
  std::vector<WindowDigest> windows;  // The summed ones that have data, ascending.
  bool needs_all_windows = false;     // A large file has several windows, so only a scan of all has it.
  std::uint64_t shared_bytes = 0;     // Of the memtables, and the files with several windows.
  std::vector<std::uint64_t> buckets;
  MinTimestamps unrepaired_timestamps;
  LifetimeHorizon lifetime_horizon;
};

[[nodiscard]] Result<> validate_digest_query(const DigestQuery& query);

// Adds the data of `replica` within query.tokens to `digests`. That includes every write applied before the
// task starts. Fails with `unavailable` if the replica is known to be corrupt. REQUIRES: `query` is valid.
Task<Result<>> add_replica_digests(std::shared_ptr<TabletReplica> replica, const DigestQuery& query,
                                   std::stop_token stop, ReplicaDigests& digests);

}  // namespace tabletdb::storage
