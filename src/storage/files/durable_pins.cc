#include "storage/files/durable_pins.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "storage/files/file_registry.h"
#include "storage/log/manifest.h"
#include "storage/space/space_queue.h"

namespace tabletdb::storage {

Task<Result<>> DurablePins::add_pins(PinOwnerId owner, TableId table, const std::vector<FilePin>& files) {
  const auto infos = std::ranges::to<std::vector>(std::views::transform(files, &FilePin::get_info));
  ManifestEdit edit{.durable_pins = {{owner, table, infos}}};
  co_return co_await manifest_.commit(std::move(edit), [&] {
    for (const FilePin& file : files) {
      hold_file(owner, file);
    }
    changed_.notify_all();
  });
}

Task<Result<>> DurablePins::release_pins(PinOwnerId owner, std::vector<FileId> files) {
  ManifestEdit edit{.durable_pins = {{.owner = owner, .removed_files = files}}};
  CO_RETURN_IF_ERROR(co_await manifest_.commit(std::move(edit), [&] {
    for (const FileId file : files) {
      release_file(owner, file);
    }
  }));
  co_await registry_.wait_for_deletions();
  co_return {};
}

std::vector<DurablePin> DurablePins::list_pins() const {
  std::vector<DurablePin> pins;
  pins.reserve(pins_.size());
  for (const auto& [stored, held] : std::views::zip(manifest_.get_state().durable_pins, pins_)) {
    const auto& [key, pin] = stored;
    pins.push_back({key.first, pin.table, pin.file, held.second.get_state()});
  }
  return pins;
}

void DurablePins::visit_pins(PinOwnerId owner, const std::function<void(const DurablePin&)>& visit) const {
  DurablePin pin{owner};
  auto stored = manifest_.get_state().durable_pins.lower_bound({owner, FileId()});
  for (auto held = pins_.lower_bound({owner, FileId()}); held != pins_.end() && held->first.first == owner;
       ++held, ++stored) {
    pin.table = stored->second.table;
    pin.file = stored->second.file;
    pin.state = held->second.get_state();
    visit(pin);
  }
}

std::map<PinOwnerId, std::uint64_t> DurablePins::get_pinned_bytes_by_owner() const {
  std::map<PinOwnerId, std::uint64_t> usage;
  if (pinned_bytes_ == 0) {
    return usage;
  }
  for (const auto& [key, pin] : pins_) {
    if (!pin.is_held_by(FileHolder::live_set)) {
      usage[key.first] += round_up_to_blocks(pin.get_info().size_bytes);
    }
  }
  return usage;
}

Task<std::uint64_t> DurablePins::wait_for_revocation(std::stop_token stop) {
  while (co_await changed_.wait_until([this] { return pinned_bytes_ > 0; }, stop) == WaitStatus::ready) {
    if (!co_await budget_.get_queue().wait_for_revocation(RevocableHolder::durable_pin, stop)) {
      break;
    }
    co_await registry_.wait_for_deletions();
    const double share = static_cast<double>(pinned_bytes_) /
                         static_cast<double>(std::max<std::uint64_t>(budget_.get_pinned_bytes(), 1));
    const double bytes =
        share * static_cast<double>(budget_.get_queue().get_revoked_bytes(RevocableHolder::durable_pin));
    if (bytes > 0) {
      co_return static_cast<std::uint64_t>(std::ceil(bytes));
    }
  }
  co_return 0;
}

void DurablePins::notify_if_pinned(const RegistryEntry& entry) {
  if (entry.is_held_by(FileHolder::durable_pin)) {
    if (!entry.is_held_by(FileHolder::live_set) && entry.dropped_state == FileState::cleaned_up) {
      ++cleanup_count_;
    }
    changed_.notify_all();
  }
}

void DurablePins::set_counted(RegistryEntry& entry, bool is_counted) {
  const auto bytes = static_cast<std::int64_t>(is_counted ? round_up_to_blocks(entry.info.size_bytes) : 0);
  if (const std::int64_t change = bytes - std::exchange(entry.pinned_bytes, bytes); change != 0) {
    pinned_bytes_ += change;
    budget_.add_pinned_bytes(change);
    changed_.notify_all();
  }
}

void DurablePins::update_pinned_bytes(RegistryEntry& entry) {
  set_counted(entry, entry.is_held_by(FileHolder::durable_pin) && !entry.is_held_by(FileHolder::live_set));
}

void DurablePins::hold_file(PinOwnerId owner, const FilePin& file) {
  const FileInfo& info = file.get_info();
  if (pins_.emplace(std::pair(owner, info.id), file.clone(FileHolder::durable_pin)).second &&
      ++owner_counts_[info.id] == 1) {
    file_bytes_ += info.size_bytes;
  }
}

void DurablePins::release_file(PinOwnerId owner, FileId file) {
  if (const auto pin = pins_.extract({owner, file}); pin && --owner_counts_.at(file) == 0) {
    owner_counts_.erase(file);
    file_bytes_ -= pin.mapped().get_info().size_bytes;
  }
}

}  // namespace tabletdb::storage
