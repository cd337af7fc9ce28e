// Keeps the descriptors of the most recently read SSTables open. Internal to storage. Single shard.
#pragma once

#include "storage/files/file_pin.h"

namespace tabletdb::storage {

class DescriptorCache {
 public:
  explicit DescriptorCache(std::size_t capacity) : capacity_(capacity) {}

  // Returns null if the file is not open. The result stays open if it is evicted during a read.
  [[nodiscard]] std::shared_ptr<File> find_descriptor(RegistryEntry& entry);
  // Replaces any descriptor of `entry`, and evicts the least recently read one if the cache is full.
  void add_descriptor(RegistryEntry& entry, std::shared_ptr<File> descriptor);
  // Returns null if the file is not open.
  std::shared_ptr<File> take_descriptor(RegistryEntry& entry);
  Task<> close();

 private:
  const std::size_t capacity_;
  std::list<RegistryEntry*> open_entries_;  // The least recently read is first.
};

}  // namespace tabletdb::storage
