// The timing of a block device, which serves reads and writes in the order of their arrival.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace tabletdb::simulation {

struct DeviceSpeed {
  std::uint64_t bytes_per_second = 0;  // 0 means unlimited.
  std::uint64_t operations_per_second = 0;
  // If positive, the device is a throttle as that of a cgroup: requests take no time until the allowance of a
  // period is spent, and then wait for the next period.
  Duration throttle_period{};
};

class SimulatedDevice {
 public:
  explicit SimulatedDevice(DeviceSpeed speed = {}) : speed_(speed) {}

  [[nodiscard]] bool is_limited() const {
    return speed_.bytes_per_second > 0 || speed_.operations_per_second > 0;
  }
  // Returns the time at which the request has been served.
  TimePoint add_request(std::uint64_t byte_count, std::uint64_t operation_count, TimePoint now);

 private:
  // `busy_end_time` is when the rate has paid for all requests.
  TimePoint add_amount(std::uint64_t amount, std::uint64_t rate, TimePoint& busy_end_time,
                       TimePoint now) const;

  DeviceSpeed speed_;
  TimePoint bytes_end_time_;
  TimePoint operations_end_time_;
  TimePoint served_time_;
};

}  // namespace tabletdb::simulation
