// The captures of one table, indexed by slot and token. A plain value.
//
// The captures of one slot are disjoint, and captures that share a token have the same purge horizon.
// Otherwise an old capture could hold a row whose tombstone only a newer one had, until it purged it.
#pragma once

#include <functional>
#include <map>

#include "backup/backup_manifest.h"

namespace tabletdb::backup {

class CaptureSet {
 public:
  CaptureSet() = default;
  explicit CaptureSet(std::vector<Capture> captures);

  // Removes the overlapping captures that have an older horizon, and those of the slot that `capture`
  // contains. Does nothing if an overlapping capture has a newer horizon, or one of the slot contains it.
  void add_capture(Capture capture);
  // Returns the number removed.
  std::size_t remove_captures_if(const std::function<bool(const Capture&)>& is_removed);

  [[nodiscard]] bool is_covered(TabletRange range, std::uint8_t slot) const;
  // The pointers are valid until the next change.
  [[nodiscard]] std::vector<const Capture*> find_overlapping(TabletRange range) const;
  [[nodiscard]] auto list_captures() const { return captures_ | std::views::values; }

 private:
  using Key = std::pair<std::uint8_t, Token>;  // The slot and the last token.

  [[nodiscard]] std::vector<const Capture*> find_overlapping(TabletRange range, std::uint8_t slot) const;

  std::map<Key, Capture> captures_;
};

}  // namespace tabletdb::backup
