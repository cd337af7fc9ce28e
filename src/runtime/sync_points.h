// Named points in production code at which a test can observe or hold a task, to force an interleaving
// and to prove that it was reached. They cost one branch unless a test enables them. Single shard.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "runtime/condition.h"

namespace tabletdb {

class SyncPoints {
 public:
  enum class HoldMode : std::uint8_t {
    cancellable,    // A held task leaves when its stop token is triggered.
    uncancellable,  // Models an I/O request in flight: the task stays until release().
  };

  // Production code: a coverage mark.
  void mark(std::string_view name) {
    if (is_enabled_) {
      ++points_[std::string(name)].hit_count;
    }
  }
  // Production code: a mark at which the task can be held. The caller checks `stop` afterwards.
  Task<> reach(std::string_view name, std::stop_token stop = {});

  void enable() { is_enabled_ = true; }
  // Holds the next `task_count` tasks that reach `name`.
  void hold(const std::string& name, HoldMode mode = HoldMode::cancellable,
            std::size_t task_count = SIZE_MAX);
  void release(const std::string& name);
  void release_all();
  [[nodiscard]] std::size_t get_hit_count(const std::string& name) { return points_[name].hit_count; }
  [[nodiscard]] std::size_t get_held_count(const std::string& name) { return points_[name].held_count; }
  [[nodiscard]] std::map<std::string, std::size_t> get_hit_counts() const;

 private:
  struct Point {
    std::size_t hit_count = 0;
    std::size_t held_count = 0;
    std::size_t remaining_hold_count = 0;
    HoldMode mode = HoldMode::cancellable;
    Condition released;
  };

  bool is_enabled_ = false;
  std::map<std::string, Point> points_;
};

}  // namespace tabletdb
