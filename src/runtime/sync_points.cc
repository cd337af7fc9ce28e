#include "runtime/sync_points.h"

namespace tabletdb {

Task<> SyncPoints::reach(std::string_view name, std::stop_token stop) {
  if (!is_enabled_) {
    co_return;
  }
  Point& point = points_[std::string(name)];
  ++point.hit_count;
  if (point.remaining_hold_count == 0) {
    co_return;
  }
  --point.remaining_hold_count;
  ++point.held_count;
  if (point.mode == HoldMode::uncancellable) {
    stop = {};
  }
  co_await point.released.wait(stop);
  --point.held_count;
}

void SyncPoints::hold(const std::string& name, HoldMode mode, std::size_t task_count) {
  enable();
  points_[name].remaining_hold_count = task_count;
  points_[name].mode = mode;
}

void SyncPoints::release(const std::string& name) {
  points_[name].remaining_hold_count = 0;
  points_[name].released.notify_all();
}

std::map<std::string, std::size_t> SyncPoints::get_hit_counts() const {
  std::map<std::string, std::size_t> hit_counts;
  for (const auto& [name, point] : points_) {
    hit_counts[name] = point.hit_count;
  }
  return hit_counts;
}

void SyncPoints::release_all() {
  for (const auto& [name, point] : points_) {
    release(name);
  }
}

}  // namespace tabletdb
