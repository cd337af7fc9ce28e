#include "backup/objects/capture_set.h"

#include <algorithm>

namespace tabletdb::backup {

Task<CaptureSet> build_capture_set(const std::vector<Capture>& captures) {
  CaptureSet set;
  for (const Capture& capture : captures) {
    set.add_capture(capture);
    co_await maybe_yield();
  }
  co_return set;
}

Task<Result<GenerationMap>> read_generations(const CaptureSet& captures, TabletRange range) {
  GenerationMap generations;
  for (const Capture* capture : captures.find_overlapping(range)) {
    CO_ASSIGN_OR_RETURN(const FileList files, co_await capture->files.copy_to_memory());
    generations.merge(files.decode_generations());
  }
  co_return generations;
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

void CaptureSet::remove_capture(const Capture& capture) {
  captures_.erase({capture.slot, capture.range.get_last_token()});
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

std::size_t CaptureSet::count_covering_slots(TabletRange range) const {
  return std::ranges::count_if(std::views::iota(0U, topology::max_replication_factor),
                               [&](std::uint8_t slot) { return is_covered(range, slot); });
}

Task<std::vector<Capture>> CaptureSet::copy_captures() const {
  std::vector<Capture> captures;
  captures.reserve(captures_.size());
  for (const Capture& capture : list_captures()) {
    captures.push_back(capture);
    co_await maybe_yield();
  }
  co_return captures;
}

Task<> CaptureSet::clear() {
  while (!captures_.empty()) {
    captures_.erase(captures_.begin());
    co_await maybe_yield();
  }
}

std::vector<const Capture*> CaptureSet::find_overlapping(TabletRange range) const {
  std::vector<const Capture*> captures;
  for (std::uint8_t slot = 0; slot < static_cast<std::uint8_t>(topology::max_replication_factor); ++slot) {
    captures.append_range(find_overlapping(range, slot));
  }
  return captures;
}

const Capture* CaptureSet::find_capture(Token token) const {
  for (std::uint8_t slot = 0; slot < static_cast<std::uint8_t>(topology::max_replication_factor); ++slot) {
    if (const auto entry = captures_.lower_bound({slot, token});
        entry != captures_.end() && entry->second.range.contains(token)) {
      return &entry->second;
    }
  }
  return nullptr;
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
