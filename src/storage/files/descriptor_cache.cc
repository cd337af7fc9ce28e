#include "storage/files/descriptor_cache.h"

namespace tabletdb::storage {

std::shared_ptr<File> DescriptorCache::find_descriptor(RegistryEntry& entry) {
  if (entry.descriptor) {
    open_entries_.splice(open_entries_.end(), open_entries_, entry.descriptor_position);
  }
  return entry.descriptor;
}

void DescriptorCache::add_descriptor(RegistryEntry& entry, std::shared_ptr<File> descriptor) {
  take_descriptor(entry);
  entry.descriptor = std::move(descriptor);
  entry.descriptor_position = open_entries_.insert(open_entries_.end(), &entry);
  if (open_entries_.size() > capacity_) {
    take_descriptor(*open_entries_.front());
  }
}

std::shared_ptr<File> DescriptorCache::take_descriptor(RegistryEntry& entry) {
  if (entry.descriptor) {
    open_entries_.erase(entry.descriptor_position);
  }
  return std::move(entry.descriptor);
}

Task<> DescriptorCache::close() {
  while (!open_entries_.empty()) {
    const std::shared_ptr<File> descriptor = take_descriptor(*open_entries_.front());
    if (descriptor.use_count() == 1) {
      co_await descriptor->close();
    }
  }
}

}  // namespace tabletdb::storage
