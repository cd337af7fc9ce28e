// Counts the space of complete files, and that of hard links to one file once. Internal to storage.
// Thread-safe.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "storage/space/disk_budget.h"

namespace tabletdb::storage {

class ChargeTable {
 public:
  explicit ChargeTable(std::atomic<std::uint64_t>& used_bytes) : used_bytes_(used_bytes) {}

  // Changes `used_bytes` once, by the new charge less `replaced_bytes`.
  void add_link(const ChargeKey& key, std::uint64_t replaced_bytes);
  void remove_link(const ChargeKey& key);
  [[nodiscard]] std::uint64_t get_charged_bytes() const { return charged_bytes_; }

 private:
  std::mutex mutex_;  // Guards `link_counts_`, and this class's writes to the counters.
  std::atomic<std::uint64_t>& used_bytes_;
  std::atomic<std::uint64_t> charged_bytes_ = 0;
  std::map<ChargeKey, std::size_t> link_counts_;
};

}  // namespace tabletdb::storage
