// Keeps bulk uploads from filling the queue of the machine's outbound link, where requests would wait behind
// them. The kernel spreads each socket's packets at a rate that this class sets. The sum of the rates grows
// while the sockets' round trips stay near their minimum, and falls when they do not. One thread.
#pragma once

#include <chrono>
#include <map>

#include "base/time.h"
#include "runtime/real/file_descriptor.h"

namespace tabletdb::real {

// The control rule alone. Rates are in bytes per second.
class DelayBasedRate {
 public:
  static constexpr Duration update_interval = 5ms;

  DelayBasedRate();
  // `excess_delay` is the round trip time above its minimum, less its `variation`. Without a sample,
  // `round_trip_time` is zero.
  void update(TimePoint now, Duration excess_delay, Duration round_trip_time, double max_rate,
              Duration variation = {});
  [[nodiscard]] double get_rate() const { return rate_; }

 private:
  double rate_;
  TimePoint next_decrease_time_;
  // The least excess of the current and the previous period. Uploads do not cause a delay that never ends.
  Duration min_excess_delay_{};
  Duration previous_min_excess_delay_{};
  // The largest fall of the excess between two updates, in the same periods.
  Duration max_delay_drop_{};
  Duration previous_max_delay_drop_{};
  Duration last_excess_delay_{};
  TimePoint period_end_time_;
};

class SocketPacer {
 public:
  // `max_total_rate` limits all sockets together; 0 means no limit. No delay lowers the rate below three
  // quarters of a limit. The pacer keeps a duplicate of `socket`.
  void add_socket(const void* owner, int socket, std::uint64_t max_total_rate);
  void remove_socket(const void* owner);
  [[nodiscard]] bool has_sockets() const { return !sockets_.empty(); }
  // Call at least every DelayBasedRate::update_interval while has_sockets().
  void update_rates();

 private:
  struct PacedSocket {
    FileDescriptor descriptor;
    std::uint32_t initial_segment_count = 0;  // Delivered before this request.
  };

  void apply_rate(std::size_t sending_count) const;

  std::map<const void*, PacedSocket> sockets_;
  DelayBasedRate rate_;
  double max_total_rate_ = 0;
  std::size_t sending_count_ = 0;
  TimePoint update_time_;
};

}  // namespace tabletdb::real
