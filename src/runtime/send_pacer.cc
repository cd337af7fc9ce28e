#include "runtime/send_pacer.h"

namespace tabletdb {

namespace {

// Several times the CPU time of a packet at both ends, which is about 15 microseconds on a virtual machine.
constexpr Duration packet_cost = 60us;
// The packets of one write are never delayed.
constexpr int burst_packet_count = 4;
constexpr Duration max_send_delay = 3ms;

}  // namespace

Task<> SendPacer::wait_for_turn() {
  if (const TimePoint now = clock_.get_time();
      waiter_count_ == 0 && next_send_time_ <= now + (burst_packet_count * packet_cost)) {
    next_send_time_ = std::max(next_send_time_, now) + packet_cost;
  } else if (++waiter_count_ > 1) {
    co_await released_.wait();
  } else {
    co_await sleep_until(next_send_time_);
    next_send_time_ =
        clock_.get_time() + std::min(std::exchange(waiter_count_, 0) * packet_cost, max_send_delay);
    released_.notify_all();
  }
}

}  // namespace tabletdb
