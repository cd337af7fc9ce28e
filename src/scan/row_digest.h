// The terms of a segment's digest. A digest is their sum, so it does not depend on the order in which they
// are added, or on how the data is divided into files and blocks. Pure functions.
//
// Replicas with equal digests give the result that their merge would give, and keep it in later reads. So a
// digest has all that a merge compares, except for what cannot change the result of this statement:
// - the values of the columns that the statement does not need;
// - the other cells of those columns in a row whose marker is live, which makes the merged row live anyway;
// - hidden data, and dead data that a replica may have purged;
// - the cells that have expired together with their row's marker.
#pragma once

#include "scan/scan_plan.h"
#include "storage/table/block_format.h"

namespace tabletdb::scan {

// The two halves of the product, folded. One instruction mixes two words.
[[nodiscard]] inline std::uint64_t mix_words(std::uint64_t left, std::uint64_t right) {
  const __uint128_t product = static_cast<__uint128_t>(left) * right;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

enum class ElementState : std::uint8_t { live, expired, deleted, collection_deleted, row_deleted };

// The sum of some terms.
struct DigestSum {
  std::uint64_t sum = 0;
  WallSeconds next_expiry_time = WallSeconds::max();  // From then on, a term would be another.

  void add(const DigestSum& other) {
    sum += other.sum;
    next_expiry_time = std::min(next_expiry_time, other.next_expiry_time);
  }
};

// The hash functions of one statement, whose seed is random.
class DigestHasher {
 public:
  explicit DigestHasher(std::uint64_t seed);

  [[nodiscard]] std::uint64_t hash_key(BytesView key) const {
    if (key.size() > 2 * sizeof(std::uint64_t)) {
      return hash_long_bytes(key);
    }
    const std::uint64_t last_word =
        key.size() > sizeof(std::uint64_t) ? read_word(key.substr(key.size() - sizeof(std::uint64_t))) : 0;
    return mix_words(read_word(key) ^ seeds_[0], last_word ^ (seeds_[1] + (key.size() * seeds_[2])));
  }
  // 0 stands for no value.
  [[nodiscard]] std::uint64_t hash_value(BytesView value) const {
    return value.size() > sizeof(std::uint64_t) ? hash_key(value)
                                                : read_word(value) ^ ((value.size() + 1) * seeds_[2]);
  }
  [[nodiscard]] std::uint64_t hash_lifetime(ElementState state, std::uint32_t ttl_seconds,
                                            std::uint64_t expiry_offset) const {
    return mix_words(((std::uint64_t{ttl_seconds} << 8) | std::to_underlying(state)) ^ seeds_[3],
                     expiry_offset ^ seeds_[4]);
  }
  // The term of a marker or a tombstone, and the first step for a cell.
  [[nodiscard]] std::uint64_t hash_element(std::uint64_t key_hash, Timestamp timestamp,
                                           std::uint64_t lifetime_hash) const {
    return mix_words(key_hash ^ seeds_[5], static_cast<std::uint64_t>(timestamp) ^ lifetime_hash);
  }
  [[nodiscard]] std::uint64_t hash_element(std::uint64_t key_hash, ElementState state,
                                           const Liveness& liveness) const {
    return hash_element(key_hash, liveness.timestamp,
                        hash_lifetime(state, liveness.ttl_seconds, storage::compute_expiry_offset(liveness)));
  }
  [[nodiscard]] std::uint64_t hash_column(ColumnId column, BytesView path) const {
    return mix_words(std::to_underlying(column) ^ seeds_[6], (path.empty() ? 0 : hash_key(path)) ^ seeds_[7]);
  }
  [[nodiscard]] std::uint64_t hash_cell(std::uint64_t element_hash, std::uint64_t column_hash,
                                        std::uint64_t value_hash) const {
    return mix_words(element_hash ^ column_hash, value_hash ^ seeds_[8]);
  }
  // Binds the sum of a partition's terms to its key.
  [[nodiscard]] std::uint64_t hash_partition(BytesView key, std::uint64_t term_sum) const {
    return term_sum == 0 ? 0 : mix_words(hash_key(key) ^ seeds_[9], term_sum ^ seeds_[10]);
  }
  [[nodiscard]] std::uint64_t hash_token(Token token) const {
    return mix_words(static_cast<std::uint64_t>(token) ^ seeds_[11], seeds_[12]);
  }

 private:
  // Up to the first 8 bytes.
  [[nodiscard]] static std::uint64_t read_word(BytesView bytes) {
    std::uint64_t word = 0;
    if (bytes.size() >= sizeof word) {
      std::memcpy(&word, bytes.data(), sizeof word);
    } else if (bytes.size() == sizeof(std::uint32_t)) {
      std::memcpy(&word, bytes.data(), sizeof(std::uint32_t));
    } else {
      for (std::size_t index = 0; index < bytes.size(); ++index) {
        word |= std::uint64_t{static_cast<std::uint8_t>(bytes[index])} << (8 * index);
      }
    }
    return word;
  }
  [[nodiscard]] std::uint64_t hash_long_bytes(BytesView bytes) const;

  std::array<std::uint64_t, 13> seeds_{};
};

// Sums the terms of one row. Static cells are a row without a marker.
class RowDigest {
 public:
  // Data with a timestamp of at most `deleted_through` is hidden. The rest of the row is normalized.
  RowDigest(const ScanPlan& plan, const DigestHasher& hasher, std::uint64_t key_hash,
            Timestamp deleted_through)
      : plan_(plan), hasher_(hasher), key_hash_(key_hash), deleted_through_(deleted_through) {}

  void add_tombstone(Tombstone deletion);
  // REQUIRES: it precedes the cells.
  void add_marker(const Liveness& marker);
  // Returns true if the cell is live. `value` is ignored unless `is_needed`.
  // REQUIRES: is_needed || !has_live_marker(); the column is not dropped.
  bool add_cell(ColumnId column, CellKind kind, const Liveness& liveness, BytesView path, BytesView value,
                bool is_needed);
  void add_cells(std::span<const Cell> cells);

  [[nodiscard]] bool has_live_marker() const { return has_live_marker_; }
  [[nodiscard]] bool is_live() const { return is_live_; }
  [[nodiscard]] const DigestSum& get_sum() const { return sum_; }

 private:
  // Returns nothing for data that is in no digest.
  std::optional<ElementState> classify_value(const Liveness& liveness, bool has_expired);
  [[nodiscard]] bool is_purgeable(Tombstone deletion) const;

  const ScanPlan& plan_;
  const DigestHasher& hasher_;
  std::uint64_t key_hash_;
  Timestamp deleted_through_;
  Liveness marker_;
  bool has_live_marker_ = false;
  bool is_live_ = false;
  DigestSum sum_;
};

// True if a replica may have purged a value that has expired.
[[nodiscard]] inline bool is_expiry_purgeable(const messages::ScanHorizons& horizons, Timestamp timestamp,
                                              WallSeconds expiry_time) {
  return expiry_time < horizons.purge_horizon ||
         horizons.lifetime_horizon.covers_expired(timestamp, expiry_time);
}

// The terms of adjoining parts of a tombstone add up to that of the whole.
[[nodiscard]] std::uint64_t hash_range_tombstone(const ScanPlan& plan, const DigestHasher& hasher,
                                                 BytesView start, BytesView end, Tombstone deletion);

}  // namespace tabletdb::scan
