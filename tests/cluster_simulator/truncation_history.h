// Checks that each TRUNCATE or DROP of one table erased its rows at one point in time, for all clients. Every
// row is written once. Times are the ticks of the history's own counter.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tabletdb::simulator {

struct TickInterval {
  std::size_t start = 0;
  std::size_t end = SIZE_MAX;  // The maximum while the outcome is unknown.
};

class TruncationHistory {
 public:
  std::size_t advance_tick() { return ++tick_; }
  // A statement that was not refused.
  void add_truncation(TickInterval statement) { truncations_.push_back(statement); }
  // REQUIRES: `write` was acknowledged before `read` started.
  void add_read(TickInterval write, TickInterval read, bool is_found);

  [[nodiscard]] std::optional<std::string> find_violation() const;

 private:
  std::size_t tick_ = 0;
  std::vector<TickInterval> truncations_;
  std::vector<TickInterval> without_erasure_;
  std::vector<TickInterval> with_erasure_;
};

}  // namespace tabletdb::simulator
