// The index of an SSTable has one or two levels. A leaf lists data blocks and has a Bloom filter of their
// tokens; the root lists the leaves, or is the only leaf. A plain value.
//
// An entry has a separator: a byte string that orders positions (token, partition key, clustering bound) as
// a forward read meets them. Its child holds the positions from the previous separator up to its own.
#pragma once

#include <optional>

#include "model/partition.h"
#include "storage/table/bytes_column.h"
#include "storage/table/section.h"

namespace tabletdb::storage {

[[nodiscard]] Bytes encode_position(const PartitionKey& key, BytesView clustering_bound);
// After every partition with this token. It is short, however long their keys are.
[[nodiscard]] Bytes encode_position_after_token(Token token);

class IndexNode {
 public:
  // REQUIRES: the separators ascend.
  void add_entry(BytesView separator, SectionLocation child, Timestamp max_timestamp);
  // Of the last entry. REQUIRES: called for all entries of a leaf, or for none.
  void add_digest(std::uint64_t digest) { digests_.push_back(digest); }
  // Makes this node a leaf. REQUIRES: `tokens` is not empty.
  void set_filter(std::span<const Token> tokens);
  void set_clustering_bounds(ClusteringRange bounds) { clustering_bounds_ = std::move(bounds); }
  void encode(Bytes& output) const;
  // Returns nothing if `bytes` is malformed.
  [[nodiscard]] static std::optional<IndexNode> decode(BytesView bytes);

  [[nodiscard]] bool is_leaf() const { return !filter_.empty(); }
  [[nodiscard]] std::size_t get_entry_count() const { return offsets_.size(); }
  [[nodiscard]] BytesView get_separator(std::size_t index) const { return separators_[index]; }
  [[nodiscard]] SectionLocation get_child(std::size_t index) const {
    return {offsets_[index], sizes_[index]};
  }
  [[nodiscard]] std::size_t get_memory_bytes() const;

  // In the root: the file does not affect a read of clustering keys outside this range.
  [[nodiscard]] const ClusteringRange& get_clustering_bounds() const { return clustering_bounds_; }
  // Wrongly true for about 1% of absent tokens. REQUIRES: is_leaf().
  [[nodiscard]] bool may_contain(Token token) const;
  // Start to load what is_leaf() reads, and then what may_contain() or find_child() does, into the CPU's
  // cache.
  void prefetch_members() const {
    __builtin_prefetch(&separators_);
    __builtin_prefetch(&offsets_);
    __builtin_prefetch(&filter_);
  }
  void prefetch_search(Token token) const;
  // The first child whose separator is not less than `position`.
  [[nodiscard]] std::optional<SectionLocation> find_child(BytesView position) const;
  // Returns nothing if the file has no digests, or no block at `child`.
  [[nodiscard]] std::optional<std::uint64_t> find_digest(SectionLocation child) const;
  // Advances `position` past the children from find_child() on that have only timestamps below
  // `min_timestamp`. Returns true if it passed any.
  bool skip_older_children(Bytes& position, Timestamp min_timestamp) const;

 private:
  BytesColumn separators_;
  IntegerColumn offsets_;
  IntegerColumn sizes_;
  IntegerColumn max_timestamps_;  // Without their low bits. Empty in format version 1.
  IntegerColumn digests_;         // See row_hash.h. Only in the leaves of format version 3.
  Bytes filter_;
  ClusteringRange clustering_bounds_;
};

}  // namespace tabletdb::storage
