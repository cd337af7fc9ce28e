#include "backup/capture_set.h"

#include <algorithm>

namespace tabletdb::backup {

CaptureSet::CaptureSet(std::vector<Capture> captures) {
  for (Capture& capture : captures) {
    add_capture(std::move(capture));
  }
}

void CaptureSet::add_capture(Capture capture) {
  std::vector<Key> replaced_keys;
  for (const Capture* other : find_overlapping(capture.range)) {
    const bool is_older = other->basis < capture.basis;
    const bool has_same_slot = other->slot == capture.slot;
    if (other->basis > capture.basis ||
        (!is_older && has_same_slot && other->range.contains(capture.range))) {
      return;
    }
    if (is_older || has_same_slot) {
      replaced_keys.emplace_back(other->slot, other->range.get_last_token());
    }
  }
  for (const Key& key : replaced_keys) {
    captures_.erase(key);
  }
  const Key key(capture.slot, capture.range.get_last_token());
  captures_.emplace(key, std::move(capture));
}

std::size_t CaptureSet::remove_captures_if(const std::function<bool(const Capture&)>& is_removed) {
  return std::erase_if(captures_, [&](const auto& entry) { return is_removed(entry.second); });
}

bool CaptureSet::is_covered(TabletRange range, std::uint8_t slot,
                            topology::RecordVersion min_slot_version) const {
  Token next_token = range.get_first_token();
  for (const Capture* capture : find_overlapping(range, slot)) {
    if (capture->range.get_first_token() > next_token || capture->basis.slot_version < min_slot_version) {
      return false;
    }
    if (capture->range.get_last_token() >= range.get_last_token()) {
      return true;
    }
    next_token = capture->range.get_last_token() + 1;
  }
  return false;
}

std::vector<const Capture*> CaptureSet::find_overlapping(TabletRange range) const {
  std::vector<const Capture*> captures;
  for (std::uint8_t slot = 0; slot < static_cast<std::uint8_t>(topology::max_replication_factor); ++slot) {
    captures.append_range(find_overlapping(range, slot));
  }
  return captures;
}

std::vector<const Capture*> CaptureSet::find_overlapping(TabletRange range, std::uint8_t slot) const {
  std::vector<const Capture*> captures;
  for (auto entry = captures_.lower_bound({slot, range.get_first_token()});
       entry != captures_.end() && entry->second.slot == slot && entry->second.range.overlaps(range);
       ++entry) {
    captures.push_back(&entry->second);
  }
  return captures;
}

}  // namespace tabletdb::backup
