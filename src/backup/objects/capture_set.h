// The captures of one table, indexed by slot and token. A plain value.
//
// The captures of one slot are disjoint, and captures that share a token have the same basis. Otherwise an
// old capture could hold a row whose tombstone only a newer one had, until it purged it; or one replica could
// count twice, under its old and its new slot.
#pragma once

#include <functional>
#include <map>

#include "backup/objects/backup_manifest.h"

namespace tabletdb::backup {

class CaptureSet {
 public:
  // Removes the overlapping captures that have an older basis, and those of the slot that `capture`
  // contains. Does nothing if an overlapping capture has a newer basis, or one of the slot contains it.
  void add_capture(Capture capture);
  void remove_capture(const Capture& capture);

  // Ignores captures with a slot version below `min_slot_version`.
  [[nodiscard]] bool is_covered(TabletRange range, std::uint8_t slot,
                                topology::RecordVersion min_slot_version = 0) const;
  [[nodiscard]] std::size_t count_covering_slots(TabletRange range) const;
  // The pointers are valid until the next change.
  [[nodiscard]] std::vector<const Capture*> find_overlapping(TabletRange range) const;
  // That of the lowest slot, or null.
  [[nodiscard]] const Capture* find_capture(Token token) const;
  [[nodiscard]] auto list_captures() const { return captures_ | std::views::values; }
  // These two yield. REQUIRES: the set does not change otherwise until the task ends.
  Task<std::vector<Capture>> copy_captures() const;
  Task<> clear();

 private:
  using Key = std::pair<std::uint8_t, Token>;  // The slot and the last token.

  [[nodiscard]] std::vector<const Capture*> find_overlapping(TabletRange range, std::uint8_t slot) const;

  std::map<Key, Capture> captures_;
};

// A number below `slot_count`. The multiples of the golden ratio spread the ranges of any one node evenly,
// whatever the period of the placement is.
[[nodiscard]] inline std::size_t select_slot_rotation(TabletRange range, std::size_t slot_count) {
  return (((range.index * 0x9e3779b97f4a7c15) >> 32U) * slot_count) >> 32U;
}

// REQUIRES: `captures` does not change until the task ends.
Task<CaptureSet> build_capture_set(const std::vector<Capture>& captures);
// Of the files of the captures that overlap `range`.
Task<Result<GenerationMap>> read_generations(const CaptureSet& captures, TabletRange range);

}  // namespace tabletdb::backup
