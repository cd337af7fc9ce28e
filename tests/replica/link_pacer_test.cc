#include "replica/transfer/link_pacer.h"

#include <algorithm>

#include <gtest/gtest.h>

namespace tabletdb::replica {
namespace {

// A link with unlimited demand, whose window bounds the queue.
class LinkPacerTest : public testing::Test {
 protected:
  struct Measurement {
    double utilization = 0;
    double queued_fraction = 0;  // Of the time.
  };

  // With `has_foreign_delay`, responses are late although the link has no queue.
  Measurement run_link(double link_rate, Duration duration, bool has_foreign_delay = false) {
    constexpr Duration interval = 10ms;
    constexpr double interval_seconds = 0.01;
    constexpr double max_queue_seconds = 0.001;
    const auto interval_count = static_cast<double>(duration / interval);
    Measurement measurement;
    for (const TimePoint end_time = now + duration; now < end_time; now += interval) {
      const double max_bytes = (link_rate * (interval_seconds + max_queue_seconds)) - queued_bytes;
      while (next_request_time < now + interval && requested_bytes < max_bytes) {
        requested_bytes += request_bytes;
        next_request_time = pacer.add_request(request_bytes, std::max(now, next_request_time));
      }
      queued_bytes += std::exchange(requested_bytes, 0);
      const double received_bytes = std::min(queued_bytes, link_rate * interval_seconds);
      queued_bytes -= received_bytes;
      const bool has_queue = queued_bytes > link_rate * max_queue_seconds / 4;
      pacer.add_interval({now + interval, received_bytes / interval_seconds, has_queue || has_foreign_delay});
      measurement.utilization += received_bytes / interval_seconds / link_rate / interval_count;
      measurement.queued_fraction += has_queue ? 1 / interval_count : 0;
    }
    return measurement;
  }

  static constexpr std::uint64_t request_bytes = 1000;
  LinkPacer pacer;
  TimePoint now = TimePoint() + 1h;
  TimePoint next_request_time;
  double requested_bytes = 0;
  double queued_bytes = 0;
};

TEST_F(LinkPacerTest, FillsTheLinkWithoutAQueue) {
  const Measurement measurement = run_link(80e6, 20s);
  EXPECT_GT(measurement.utilization, 0.97);
  EXPECT_LT(measurement.queued_fraction, 0.05);
}

TEST_F(LinkPacerTest, FollowsAChangeOfTheRate) {
  run_link(80e6, 3s);
  for (const double link_rate : {20e6, 200e6}) {
    run_link(link_rate, 3s);
    const Measurement measurement = run_link(link_rate, 5s);
    EXPECT_GT(measurement.utilization, 0.97) << link_rate;
    EXPECT_LT(measurement.queued_fraction, 0.05) << link_rate;
  }
}

TEST_F(LinkPacerTest, KeepsTheLinkFullDespiteDelayThatItDoesNotCause) {
  EXPECT_GT(run_link(80e6, 20s, true).utilization, 0.95);
}

TEST_F(LinkPacerTest, DoesNotStartWhileTheRateVaries) {
  for (int count = 0; count < 100; ++count) {
    pacer.add_interval({.end_time = now, .bytes_per_second = 20e6 + (count % 5 * 5e6), .has_queue = true});
  }
  EXPECT_FALSE(pacer.get_rate());
}

TEST_F(LinkPacerTest, DoesNotStartBelowTheRecentRate) {
  for (int count = 0; count < 100; ++count) {
    pacer.add_interval(
        {.end_time = now, .bytes_per_second = 40e6, .has_queue = true, .min_initial_rate = 70e6});
  }
  EXPECT_FALSE(pacer.get_rate());
}

}  // namespace
}  // namespace tabletdb::replica
