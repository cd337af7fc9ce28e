#include "model/lifetime.h"

namespace tabletdb {

namespace {

// For the delay between a client's timestamp and the coordinator's, and for the rounding to seconds.
constexpr Lifetime min_lifetime_margin = 1s;
constexpr Lifetime max_lifetime_margin = 5min;
constexpr int lifetime_margin_divisor = 256;

}  // namespace

LifetimeHorizon make_lifetime_horizon(Lifetime bound, WallSeconds time, std::chrono::seconds gc_grace) {
  const std::chrono::microseconds timestamp = (time - bound + 1s).time_since_epoch();
  return {timestamp.count(), time, time - gc_grace};
}

WallSeconds convert_to_wall_seconds(Timestamp timestamp) {
  constexpr Timestamp microseconds_per_second = 1'000'000;
  return WallSeconds(
      1s * ((timestamp / microseconds_per_second) - (timestamp % microseconds_per_second < 0 ? 1 : 0)));
}

Lifetime get_max_lifetime(const Partition& partition) {
  Lifetime lifetime = Lifetime::min();
  const auto add_liveness = [&](const Liveness& liveness) {
    lifetime = liveness.ttl_seconds == 0
                   ? unbounded_lifetime
                   : std::max(lifetime, liveness.expiry_time - convert_to_wall_seconds(liveness.timestamp));
  };
  const auto add_cells = [&](const std::vector<Cell>& cells) {
    for (const Cell& cell : cells) {
      if (cell.kind == CellKind::value && cell.column != original_key_column) {
        add_liveness(cell.liveness);
      }
    }
  };
  add_cells(partition.static_cells);
  for (const Row& row : partition.rows) {
    if (row.marker.is_present()) {
      add_liveness(row.marker);
    }
    add_cells(row.cells);
  }
  return lifetime;
}

Lifetime choose_lifetime_bound(Lifetime lifetime, std::chrono::seconds default_ttl) {
  // Such timestamps are not microseconds of the present, and would need ever more raises.
  constexpr Lifetime max_bound = std::chrono::years(25);
  if (default_ttl == 0s || lifetime > max_bound) {
    return unbounded_lifetime;
  }
  return lifetime +
         std::max(std::clamp(lifetime / lifetime_margin_divisor, min_lifetime_margin, max_lifetime_margin),
                  (lifetime - default_ttl) / 4);
}

}  // namespace tabletdb
