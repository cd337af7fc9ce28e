#include "storage/space/charge_table.h"

namespace tabletdb::storage {

void ChargeTable::add_link(const ChargeKey& key, std::uint64_t replaced_bytes) {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t added_bytes = ++link_counts_[key] == 1 ? key.allocated_bytes : 0;
  charged_bytes_ += added_bytes;
  used_bytes_ += added_bytes - replaced_bytes;
}

void ChargeTable::remove_link(const ChargeKey& key) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = link_counts_.find(key); --entry->second == 0) {
    link_counts_.erase(entry);
    charged_bytes_ -= key.allocated_bytes;
    used_bytes_ -= key.allocated_bytes;
  }
}

}  // namespace tabletdb::storage
