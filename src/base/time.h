// Time types. The current time comes only from a Clock (runtime/clock.h).
#pragma once

#include <chrono>

namespace tabletdb {

using Duration = std::chrono::nanoseconds;
// Monotonic; comparable only within one node.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Since the Unix epoch.
using WallTime = std::chrono::sys_time<std::chrono::microseconds>;
using WallSeconds = std::chrono::sys_seconds;

inline constexpr TimePoint no_deadline = TimePoint::max();

using namespace std::chrono_literals;

}  // namespace tabletdb
