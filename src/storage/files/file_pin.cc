#include "storage/files/file_pin.h"

#include "storage/files/file_registry.h"

namespace tabletdb::storage {

FilePin::FilePin(RegistryEntry& entry, FileHolder holder) : entry_(&entry, Release{holder}) {
  if (entry.pin_counts[std::to_underlying(holder)]++ == 0 && holder == FileHolder::live_set) {
    entry.registry.update_space_usage(entry);
    entry.registry.durable_pins_.notify_if_pinned(entry);
  }
  entry.registry.durable_pins_.update_pinned_bytes(entry);
}

void FilePin::Release::operator()(RegistryEntry* entry) const { entry->registry.release_pin(*entry, holder); }

std::string FilePin::get_path() const { return entry_->registry.get_path(*entry_); }

Task<Result<Bytes>> FilePin::read(std::uint64_t offset, std::size_t size, PageRetention retention) const {
  return entry_->registry.read_file(*entry_, offset, size, retention);
}

Task<Result<>> FilePin::verify(std::stop_token stop) const {
  return entry_->registry.damage_.verify_file(*entry_, std::move(stop));
}

Task<Result<>> FilePin::wait_for_verification() const {
  return entry_->registry.damage_.wait_for_verification(*entry_);
}

void FilePin::mark_damaged(const Error& cause) const {
  entry_->registry.damage_.mark_damaged(get_info().id, cause);
}

bool FilePin::is_damaged() const { return entry_->registry.damage_.is_damaged(get_info().id); }

Result<> FilePin::check_damage() const { return entry_->registry.damage_.check_damage(get_info().id); }

}  // namespace tabletdb::storage
