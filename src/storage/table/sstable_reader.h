// Reads the SSTables of one shard. It holds nothing for a file except entries of one bounded LRU cache of
// index nodes, filters and decoded blocks, which are loaded on demand. Single shard.
#pragma once

#include <memory>

#include "runtime/semaphore.h"
#include "storage/table/file_info.h"
#include "storage/table/partition_stream.h"

namespace tabletdb::storage {

// The contents of one SSTable. The implementation owns the descriptor and the pin.
class ByteSource {
 public:
  virtual ~ByteSource() = default;

  // Returns fewer than `size` bytes only at the end of the file. One stream has one read in flight at most.
  virtual Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) = 0;
  // Called before a stream fails with `error` because bytes that read() returned are damaged.
  virtual void report_corruption(const Error& /*error*/) {}
};

enum class CachePolicy : std::uint8_t {
  use,
  bypass,  // For compaction and other bulk scans: neither reads nor fills the cache, and reads further ahead.
};

// The work of the reads of single partitions. Scans do not count.
struct PartitionReadStatistics {
  std::uint64_t file_count = 0;
  std::uint64_t block_count = 0;
  std::uint64_t disk_read_count = 0;
  std::uint64_t disk_bytes = 0;
};

class SectionCache;

class SSTableReader {
 public:
  explicit SSTableReader(std::size_t cache_capacity_bytes);

  // Does no I/O; a stream that is served from the cache never calls `source`. The stream may outlive this
  // reader. It fails with the errors of `source`, with `corruption` if the bytes that it needs are damaged
  // or missing, and with `unsupported` for another format version.
  [[nodiscard]] std::unique_ptr<PartitionStream> create_stream(std::shared_ptr<ByteSource> source,
                                                               const FileInfo& file, ReadCommand command,
                                                               CachePolicy cache_policy = CachePolicy::use);

  [[nodiscard]] const std::shared_ptr<SectionCache>& get_cache() const { return cache_; }

  // The file does not affect a read of clustering keys outside the result. Null unless the root is cached.
  [[nodiscard]] std::shared_ptr<const ClusteringRange> find_clustering_bounds(FileId file);
  // The same, but loads the root into the cache.
  Task<Result<ClusteringRange>> load_clustering_bounds(std::shared_ptr<ByteSource> source, FileInfo file);
  // For each file, false if its cached filter shows that it lacks the partition. Costs far less than a
  // stream.
  [[nodiscard]] std::vector<bool> check_filters(std::span<const FileId> files, const PartitionKey& key);

  // Held by a read whose merge has large rows of many files in memory.
  [[nodiscard]] Semaphore& get_large_merge_permits();

  [[nodiscard]] PartitionReadStatistics get_statistics() const;
  // The entries of a deleted file need no removal: they age out.
  [[nodiscard]] std::size_t get_cached_bytes() const;
  void set_cache_capacity_bytes(std::size_t capacity_bytes);

 private:
  std::shared_ptr<SectionCache> cache_;
};

}  // namespace tabletdb::storage
