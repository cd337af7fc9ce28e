// The send times that a connection derives from its client's timestamps.
#include "cql/execution/client_clock.h"

#include <gtest/gtest.h>

namespace tabletdb::cql {
namespace {

TEST(ClientClock, DoesNotTakeARecurringDelayForASlowClock) {
  const auto get_timestamp = [](std::chrono::seconds time) { return (1h + time) / 1us; };
  for (const bool has_sample : {false, true}) {
    ClientClock clock{WallTime(1h)};
    if (has_sample) {
      clock.add_sample(get_timestamp(1s) - 1, get_timestamp(1s));
    }
    for (const std::chrono::seconds send_time : {10s, 20s, 30s}) {
      const Timestamp client_timestamp = get_timestamp(send_time);
      const Timestamp arrival_timestamp = get_timestamp(send_time + 6s);
      EXPECT_EQ(clock.estimate_send_time(client_timestamp, arrival_timestamp), WallTime(1h + send_time))
          << "has_sample: " << has_sample;
      clock.add_refusal(client_timestamp, arrival_timestamp);
      clock.add_sample(client_timestamp, arrival_timestamp);
    }
  }
}

}  // namespace
}  // namespace tabletdb::cql
