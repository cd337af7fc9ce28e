#include "runtime/real/socket_pacer.h"

#include <gtest/gtest.h>

#include "runtime/random.h"

namespace tabletdb::real {
namespace {

// The parameters are the rate of a link in bytes per second, and a delay that other traffic adds to it.
class DelayBasedRateOnLink : public testing::TestWithParam<std::tuple<double, Duration>> {};

TEST_P(DelayBasedRateOnLink, UsesTheLinkAndKeepsItsQueueShort) {
  const auto [link_rate, constant_delay] = GetParam();
  DelayBasedRate rate;
  Duration queue_delay{};
  Duration max_queue_delay{};
  Duration busy_duration{};
  for (TimePoint now; now < TimePoint(20s); now += DelayBasedRate::update_interval) {
    queue_delay +=
        std::chrono::duration_cast<Duration>(DelayBasedRate::update_interval * rate.get_rate() / link_rate);
    const Duration sent_duration = std::min(queue_delay, DelayBasedRate::update_interval);
    queue_delay -= sent_duration;
    rate.update(now, queue_delay + constant_delay, queue_delay + constant_delay + 500us, 1e10);
    if (now >= TimePoint(10s)) {
      busy_duration += sent_duration;
      max_queue_delay = std::max(max_queue_delay, queue_delay);
    }
  }
  EXPECT_GT(busy_duration, 9s);
  EXPECT_LT(max_queue_delay, 2ms);
}

TEST(DelayBasedRate, DoesNotYieldToJitterThatItDoesNotCause) {
  Random random(1);
  DelayBasedRate rate;
  Duration jitter{};
  for (TimePoint now; now < TimePoint(20s); now += DelayBasedRate::update_interval) {
    if (random() % 10 == 0) {
      jitter = std::chrono::microseconds(random() % (random() % 3 == 0 ? 40'000 : 10'000));
    }
    rate.update(now, jitter, jitter + 3ms, 1e9);
  }
  EXPECT_GT(rate.get_rate(), 5e8);
}

// Each request begins without a sample, and then has a noisy one. Its other samples are 4 ms above the
// minimum.
TEST(DelayBasedRate, DoesNotYieldToAConstantDelayBetweenMissingAndNoisySamples) {
  DelayBasedRate rate;
  int index = 0;
  for (TimePoint now; now < TimePoint(20s); now += DelayBasedRate::update_interval, ++index) {
    if (index % 40 == 0) {
      rate.update(now, 0ms, 0ms, 1e9);
    } else if (index % 40 == 1) {
      rate.update(now, 0ms, 9ms, 1e9, 7ms);
    } else {
      rate.update(now, 4ms, 6ms, 1e9, 500us);
    }
  }
  EXPECT_GT(rate.get_rate(), 5e8);
}

INSTANTIATE_TEST_SUITE_P(Links, DelayBasedRateOnLink,
                         testing::Combine(testing::Values(8e6, 1.25e9), testing::Values(0ms, 5ms)));

}  // namespace
}  // namespace tabletdb::real
