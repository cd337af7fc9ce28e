#include "storage/log/replica_descriptor.h"

#include <algorithm>

namespace tabletdb::storage {

namespace {

// About a kilobyte of a manifest edit.
constexpr std::size_t max_discarded_count = 256;

}  // namespace

bool ReplayFilter::accepts(IncarnationId incarnation, Token token, LogPosition position) const {
  const auto selects_record = [&](const LogRoute& route) {
    return route.key.covers(incarnation, token) && position >= route.first_position;
  };
  return (routes.empty() || std::ranges::any_of(routes, selects_record)) &&
         !std::ranges::binary_search(discarded_positions, position);
}

LogPosition ReplayFilter::get_max_position() const {
  LogPosition position = discarded_positions.empty() ? LogPosition() : discarded_positions.back();
  for (const LogRoute& route : routes) {
    position = std::max(position, route.first_position);
  }
  return position;
}

void ReplayFilter::discard_record(LogPosition position, LogPosition flushed_position) {
  std::erase_if(discarded_positions, [&](LogPosition listed) { return listed < flushed_position; });
  if (discarded_positions.size() < max_discarded_count) {
    discarded_positions.insert(std::ranges::upper_bound(discarded_positions, position), position);
  } else {
    max_unlisted_position = std::max(max_unlisted_position, position);
  }
}

std::vector<LogRoute> ReplayFilter::clip_routes(TabletRange range, LogPosition min_position) const {
  std::vector<LogRoute> clipped;
  for (const LogRoute& route : routes) {
    if (route.key.range.overlaps(range)) {
      clipped.push_back({{route.key.incarnation, range.contains(route.key.range) ? route.key.range : range},
                         std::max(route.first_position, min_position)});
    }
  }
  return clipped;
}

}  // namespace tabletdb::storage
