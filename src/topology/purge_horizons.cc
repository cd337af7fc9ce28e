#include "topology/purge_horizons.h"

namespace tabletdb::topology {

void inherit_purge_horizons(TabletRecord& parent, const TabletRecord& half) {
  for (const RangeHorizon& part : half.merged_horizons) {
    if (!std::ranges::contains(parent.merged_horizons, part)) {
      parent.merged_horizons.push_back(part);
    }
  }
  parent.merged_horizons.push_back({half.range, half.purge_horizon});
}

void prune_merged_horizons(TabletRecord& tablet) {
  std::erase_if(tablet.merged_horizons, [&](const RangeHorizon& part) {
    return part.purge_horizon <= tablet.purge_horizon || !part.range.overlaps(tablet.range);
  });
}

WallSeconds get_token_purge_horizon(const TabletRecord& tablet, Token token) {
  WallSeconds horizon = tablet.purge_horizon;
  for (const RangeHorizon& part : tablet.merged_horizons) {
    horizon = part.range.contains(token) ? std::max(horizon, part.purge_horizon) : horizon;
  }
  return horizon;
}

}  // namespace tabletdb::topology
