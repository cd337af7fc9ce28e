#include "storage/table/section_cache.h"

#include <ranges>

#include "storage/table/index_node.h"

namespace tabletdb::storage {
namespace {

// The list node, the hash table slot and the control block.
constexpr std::size_t entry_overhead_bytes = 160;
// A miss is an entry without a section, at an offset that no file has.
constexpr std::uint64_t miss_offset_flag = std::uint64_t{1} << 62;

}  // namespace

const SectionCache::Section* SectionCache::find(const Key& key) {
  const auto found = entry_by_key_.find(key);
  if (found == entry_by_key_.end()) {
    return nullptr;
  }
  entries_.splice(entries_.begin(), entries_, found->second);
  return &found->second->section;
}

void SectionCache::find_index_nodes(std::span<const Key> keys, std::span<const IndexNode*> nodes) {
  std::vector<Entry*> entries(keys.size());
  for (auto [key, entry] : std::views::zip(keys, entries)) {
    if (const auto found = entry_by_key_.find(key); found != entry_by_key_.end()) {
      entry = &*found->second;
      __builtin_prefetch(&entry->section);
    }
  }
  for (auto [entry, node] : std::views::zip(entries, nodes)) {
    const auto* section =
        std::get_if<std::shared_ptr<const IndexNode>>(entry != nullptr ? &entry->section : nullptr);
    node = section != nullptr ? section->get() : nullptr;
    if (node != nullptr) {
      entry->has_second_chance = true;
      node->prefetch_members();
    }
  }
}

bool SectionCache::record_miss(const Key& key) {
  const Key miss_key{key.first, key.second ^ miss_offset_flag};
  if (find(miss_key) != nullptr) {
    return true;
  }
  insert(miss_key, {}, 0);
  return false;
}

void SectionCache::insert(const Key& key, Section section, std::size_t memory_bytes) {
  const std::size_t size_bytes = memory_bytes + entry_overhead_bytes;
  if (size_bytes > capacity_bytes_ / 2 || entry_by_key_.contains(key)) {
    return;
  }
  evict_sections(capacity_bytes_ - size_bytes);
  entries_.emplace_front(key, std::move(section), size_bytes);
  entry_by_key_.emplace(key, entries_.begin());
  size_bytes_ += size_bytes;
}

void SectionCache::set_capacity_bytes(std::size_t capacity_bytes) {
  capacity_bytes_ = capacity_bytes;
  evict_sections(capacity_bytes);
}

void SectionCache::evict_sections(std::size_t max_size_bytes) {
  while (size_bytes_ > max_size_bytes) {
    if (std::exchange(entries_.back().has_second_chance, false)) {
      entries_.splice(entries_.begin(), entries_, std::prev(entries_.end()));
      continue;
    }
    size_bytes_ -= entries_.back().size_bytes;
    entry_by_key_.erase(entries_.back().key);
    entries_.pop_back();
  }
}

}  // namespace tabletdb::storage
