// The encoded rows of a memtable. Nothing is freed before the arena is. Single shard.
//
// An update is a new record that links to the older ones, so one element is added to a large collection in
// constant time. The chain is merged into one record when the updates outweigh the oldest record.
#pragma once

#include <memory>
#include <vector>

#include "model/partition_codec.h"

namespace tabletdb::storage {

// Refers to the newest record of a row. Valid as long as its arena.
class StoredRow {
 public:
  StoredRow() = default;

  [[nodiscard]] bool is_present() const { return record_ != nullptr; }
  [[nodiscard]] BytesView get_key() const { return {record_ + sizeof(Header), read_header().key_size}; }
  // Of the key and the newest body.
  [[nodiscard]] std::size_t get_size_bytes() const { return get_key().size() + get_body().size(); }
  [[nodiscard]] bool has_newest_body(BytesView body) const { return get_body() == body; }
  // The merge of all versions.
  [[nodiscard]] Row decode() const;
  // Replaces `row`. Returns false unless this is one version of an inserted row.
  [[nodiscard]] bool parse_inserted(InsertedRow& row) const {
    return read_header().has_link == 0 && parse_inserted_row(get_body(), row);
  }
  // Loads a small record into the CPU cache.
  void prefetch() const {
    __builtin_prefetch(record_);
    __builtin_prefetch(record_ + 64);
  }

 private:
  friend class RowArena;

  // A record is a Header, the key, the row body and, if has_link is set, a Link.
  struct Header {
    std::uint32_t key_size : 31;
    std::uint32_t has_link : 1;
    std::uint32_t body_size;
  };
  struct Link {
    const char* older = nullptr;
    std::size_t update_bytes = 0;  // Of the chain from this record on, without the oldest.
    std::size_t oldest_bytes = 0;
  };

  explicit StoredRow(const char* record) : record_(record) {}

  [[nodiscard]] Header read_header() const {
    Header header{};
    std::memcpy(&header, record_, sizeof header);
    return header;
  }
  [[nodiscard]] BytesView get_body() const { return {get_key().end(), read_header().body_size}; }
  [[nodiscard]] Link read_link() const;

  const char* record_ = nullptr;
};

class RowArena {
 public:
  // Returns the merge of `row` and `existing`, which may be absent and must not be used again.
  [[nodiscard]] StoredRow add_version(StoredRow existing, EncodedRow row);
  [[nodiscard]] StoredRow add_version(StoredRow existing, const Row& row);

  [[nodiscard]] std::size_t get_allocated_bytes() const { return allocated_bytes_; }
  // The keys and bodies of the records that are still referred to.
  [[nodiscard]] std::size_t get_live_bytes() const { return live_bytes_; }

 private:
  StoredRow write_record(EncodedRow row, StoredRow::Link link);
  char* allocate(std::size_t size);

  std::vector<std::unique_ptr<char[]>> blocks_;
  char* free_start_ = nullptr;
  std::size_t free_bytes_ = 0;
  std::size_t allocated_bytes_ = 0;
  std::size_t live_bytes_ = 0;
};

}  // namespace tabletdb::storage
