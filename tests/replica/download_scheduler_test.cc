#include "replica/transfer/download_scheduler.h"

#include <random>

#include <gtest/gtest.h>

#include "runtime/task_group.h"
#include "simulation/simulation.h"

namespace tabletdb::replica {
namespace {

// Two shards of a node read ranges from a store, 64 at a time each, through a link with an unlimited queue.
class DownloadSchedulerTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  struct Measurement {
    double utilization = 0;
    Duration max_queue_delay{};
  };

  ~DownloadSchedulerTest() override {
    for (TaskGroup& tasks : task_groups) {
      tasks.begin_close();
    }
    EXPECT_TRUE(simulation.run_until(
        [this] { return std::ranges::none_of(task_groups, &TaskGroup::get_task_count); }, 1ms));
  }

  void start_readers() {
    for (Runtime* runtime : runtimes) {
      TaskGroup& tasks = task_groups.emplace_back(runtime->executor);
      for (int index = 0; index < 64; ++index) {
        tasks.spawn([this, stop = tasks.get_stop_token()]() -> Task<> {
          while (co_await scheduler.run_download(range_bytes, read_range(stop), stop)) {
          }
        });
      }
    }
  }

  // The time to the first byte has an exponential tail.
  Task<Result<Bytes>> read_range(std::stop_token stop) {
    const double factor = 0.5 + std::exponential_distribution(2.0)(simulation.get_random());
    co_await sleep_for(std::chrono::duration_cast<Duration>(factor * first_byte_latency), stop);
    const TimePoint now = simulation.get_executor().get_time();
    const auto transfer_time = std::chrono::duration_cast<Duration>(1.0s * range_bytes / link_rate);
    measurement.max_queue_delay = std::max(measurement.max_queue_delay, link_idle_time - now);
    link_idle_time = std::max(link_idle_time, now) + transfer_time;
    co_await sleep_until(link_idle_time, stop);
    CO_RETURN_IF_ERROR(check_stop(stop));
    busy_time += transfer_time;
    co_return Bytes(range_bytes, 'x');
  }

  Measurement measure_after(Duration warm_up_duration, Duration duration) {
    simulation.run_for(warm_up_duration);
    measurement = {};
    busy_time = {};
    simulation.run_for(duration);
    measurement.utilization = 1.0 * busy_time / duration;
    return measurement;
  }

  static constexpr std::uint64_t range_bytes = 2 * mebibyte;
  simulation::Simulation simulation{GetParam()};
  DownloadScheduler scheduler;
  std::vector<Runtime*> runtimes = simulation.start_process("127.0.0.1", 2).get_runtimes();
  std::list<TaskGroup> task_groups;
  double link_rate = 100e6;
  Duration first_byte_latency = 3ms;
  TimePoint link_idle_time;
  Duration busy_time{};
  Measurement measurement;
};

INSTANTIATE_TEST_SUITE_P(Seeds, DownloadSchedulerTest, testing::Values(1, 2, 3));

// All ranges at once would be a queue of 2.7 s.
TEST_P(DownloadSchedulerTest, FillsALinkToANearStoreButNotItsQueue) {
  start_readers();
  const auto [utilization, max_queue_delay] = measure_after(5s, 10s);
  EXPECT_GT(utilization, 0.95);
  EXPECT_LT(max_queue_delay / 1ms, 50);
}

TEST_P(DownloadSchedulerTest, FillsAFastLinkToADistantStore) {
  link_rate = 1e9;
  first_byte_latency = 60ms;
  start_readers();
  const auto [utilization, max_queue_delay] = measure_after(4s, 6s);
  EXPECT_GT(utilization, 0.9);
  EXPECT_LT(max_queue_delay / 1ms, 120);
}

TEST_P(DownloadSchedulerTest, FollowsALinkThatBecomesSlower) {
  link_rate = 500e6;
  first_byte_latency = 40ms;
  start_readers();
  simulation.run_for(3s);
  link_rate = 50e6;
  const auto [utilization, max_queue_delay] = measure_after(25s, 10s);
  EXPECT_GT(utilization, 0.9);
  EXPECT_LT(max_queue_delay / 1ms, 150);
}

TEST_P(DownloadSchedulerTest, LeavesThreeQuartersOfTheLinkToTransfersThatWaitForIt) {
  start_readers();
  simulation.run_for(2s);
  TaskGroup& transfers = task_groups.emplace_back(runtimes[0]->executor);
  transfers.spawn([this, stop = transfers.get_stop_token()]() -> Task<> {
    while (co_await sleep_for(10ms, stop)) {
      // The rate of a slow source.
      scheduler.yield_to_transfers(link_rate / 10, simulation.get_executor().get_time());
    }
  });
  EXPECT_NEAR(measure_after(1s, 5s).utilization, 0.25, 0.03);
  transfers.begin_close();
  EXPECT_GT(measure_after(1s, 5s).utilization, 0.95);
}

TEST_P(DownloadSchedulerTest, IsNotBlockedByReadsThatHang) {
  TaskGroup& stalled_reads = task_groups.emplace_back(runtimes[0]->executor);
  const auto hang = [](std::stop_token stop) -> Task<Result<Bytes>> {
    co_await sleep_for(1h, stop);
    co_return Bytes();
  };
  for (int index = 0; index < 8; ++index) {
    stalled_reads.spawn([&, stop = stalled_reads.get_stop_token()]() -> Task<> {
      std::ignore = co_await scheduler.run_download(range_bytes, hang(stop), stop);
    });
  }
  simulation.run_for(1ms);
  start_readers();
  EXPECT_GT(measure_after(3s, 3s).utilization, 0.95);
}

}  // namespace
}  // namespace tabletdb::replica
