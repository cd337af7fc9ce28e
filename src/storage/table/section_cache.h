// Decoded SSTable sections, evicted in LRU order. An evicted section lives on while a stream holds it.
// Single shard.
#pragma once

#include <list>
#include <memory>
#include <span>
#include <variant>

#include <boost/unordered/unordered_flat_map.hpp>

#include "model/ids.h"
#include "runtime/semaphore.h"
#include "storage/table/sstable_reader.h"

namespace tabletdb::storage {

class DataBlock;
class IndexNode;

class SectionCache {
 public:
  using Key = std::pair<FileId, std::uint64_t>;  // The offset of the section in its file.
  using Section = std::variant<std::shared_ptr<const IndexNode>, std::shared_ptr<const DataBlock>>;

  // The root is cached under this offset, because its own is known only from the footer.
  static constexpr std::uint64_t root_offset = ~std::uint64_t{0};
  static constexpr std::size_t max_root_load_count = 32;

  explicit SectionCache(std::size_t capacity_bytes)
      : capacity_bytes_(capacity_bytes), load_bytes_(capacity_bytes / 16) {}

  // Returns nullptr on a miss. The pointer is valid until the next insertion or change of capacity.
  [[nodiscard]] const Section* find(const Key& key);
  // Sets each of `nodes` to the IndexNode of its key, or to nullptr. They are valid as the result of find()
  // is. The lookups miss the CPU's cache together, and do not reorder the entries: each gets a second chance
  // when it is the oldest.
  void find_index_nodes(std::span<const Key> keys, std::span<const IndexNode*> nodes);
  // Remembers a miss of `key`, and returns true if an earlier one is still remembered.
  [[nodiscard]] bool record_miss(const Key& key);
  // Does nothing if the key is present, or if the section would displace a large part of the cache.
  void insert(const Key& key, Section section, std::size_t memory_bytes);

  void set_capacity_bytes(std::size_t capacity_bytes);

  [[nodiscard]] std::size_t get_size_bytes() const { return size_bytes_; }
  // Bounds the large sections that are being read and decoded for the cache.
  [[nodiscard]] Semaphore& get_load_bytes() { return load_bytes_; }
  [[nodiscard]] Semaphore& get_large_merge_permits() { return large_merge_permits_; }
  // Bounds the roots that partition reads load ahead of their merges.
  [[nodiscard]] Semaphore& get_root_load_permits() { return root_load_permits_; }
  [[nodiscard]] PartitionReadStatistics& get_statistics() { return statistics_; }

 private:
  struct Entry {
    Key key;
    Section section;
    std::size_t size_bytes = 0;
    bool has_second_chance = false;
  };

  void evict_sections(std::size_t max_size_bytes);

  std::size_t capacity_bytes_;
  Semaphore load_bytes_;
  Semaphore large_merge_permits_{1};
  Semaphore root_load_permits_{max_root_load_count};
  PartitionReadStatistics statistics_;
  std::size_t size_bytes_ = 0;
  std::list<Entry> entries_;  // The most recently used is first.
  boost::unordered_flat_map<Key, std::list<Entry>::iterator> entry_by_key_;
};

}  // namespace tabletdb::storage
