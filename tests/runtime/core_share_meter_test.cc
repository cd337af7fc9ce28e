#include "runtime/core_share_meter.h"

#include <gtest/gtest.h>

namespace tabletdb {
namespace {

TEST(CoreShareMeter, CountsAPreemptionDuringATaskAsNoCpuTime) {
  EXPECT_TRUE(CoreShareMeter::is_short_of_cpu({.running_time = 2000ms, .waiting_time = 1830ms}, 2s));
  EXPECT_FALSE(CoreShareMeter::is_short_of_cpu({.running_time = 2000ms, .waiting_time = 1300ms}, 2s));
}

TEST(CoreShareMeter, IgnoresTheWaitsOfAShardThatIsMostlyIdle) {
  EXPECT_TRUE(CoreShareMeter::is_short_of_cpu({.running_time = 100ms, .waiting_time = 1100ms}, 2s));
  EXPECT_FALSE(CoreShareMeter::is_short_of_cpu({.running_time = 100ms, .waiting_time = 900ms}, 2s));
}

}  // namespace
}  // namespace tabletdb
