// A map whose total weight is bounded; it evicts the least recently used entries. Not thread-safe.
#pragma once

#include <cstddef>
#include <list>
#include <unordered_map>

namespace tabletdb::cql {

template <typename Key, typename Value>
class LruCache {
 public:
  explicit LruCache(std::size_t capacity) : capacity_(capacity) {}

  // Returns null if `key` is absent. The pointer is valid until the next insertion.
  [[nodiscard]] Value* find_value(const Key& key) {
    const auto match = index_.find(key);
    if (match == index_.end()) {
      return nullptr;
    }
    entries_.splice(entries_.begin(), entries_, match->second);
    return &match->second->value;
  }

  // Replaces an entry with that key. The new entry stays, whatever its weight.
  void insert_value(const Key& key, Value value, std::size_t weight) {
    if (const auto match = index_.find(key); match != index_.end()) {
      erase_entry(match->second);
    }
    while (!entries_.empty() && total_weight_ + weight > capacity_) {
      erase_entry(std::prev(entries_.end()));
    }
    entries_.push_front({key, std::move(value), weight});
    index_.emplace(key, entries_.begin());
    total_weight_ += weight;
  }

 private:
  struct Entry {
    Key key;
    Value value;
    std::size_t weight;
  };
  using EntryIterator = std::list<Entry>::iterator;

  void erase_entry(EntryIterator entry) {
    total_weight_ -= entry->weight;
    index_.erase(entry->key);
    entries_.erase(entry);
  }

  std::size_t capacity_;
  std::size_t total_weight_ = 0;
  std::list<Entry> entries_;  // The most recently used first.
  std::unordered_map<Key, EntryIterator> index_;
};

}  // namespace tabletdb::cql
