#include "simulation/simulated_device.h"

#include <algorithm>

namespace tabletdb::simulation {

TimePoint SimulatedDevice::add_request(std::uint64_t byte_count, std::uint64_t operation_count,
                                       TimePoint now) {
  const TimePoint start_time = speed_.throttle_period > Duration() ? std::max(now, served_time_) : now;
  served_time_ =
      std::max(add_amount(byte_count, speed_.bytes_per_second, bytes_end_time_, start_time),
               add_amount(operation_count, speed_.operations_per_second, operations_end_time_, start_time));
  return served_time_;
}

TimePoint SimulatedDevice::add_amount(std::uint64_t amount, std::uint64_t rate, TimePoint& busy_end_time,
                                      TimePoint now) const {
  if (rate == 0) {
    return now;
  }
  const Duration service_time(Duration(1s).count() * amount / rate);
  const Duration period = speed_.throttle_period;
  if (period == Duration()) {
    return busy_end_time = std::max(busy_end_time, now) + service_time;
  }
  // The allowance of the previous period can still be spent.
  const auto get_period_start = [period](TimePoint time) {
    return time - (time.time_since_epoch() % period);
  };
  busy_end_time = std::max(busy_end_time, get_period_start(now) - period) + service_time;
  return std::max(now, get_period_start(busy_end_time));
}

}  // namespace tabletdb::simulation
