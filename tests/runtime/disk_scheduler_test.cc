#include "runtime/disk/disk_scheduler.h"

#include <list>

#include <gtest/gtest.h>

#include "runtime/run_on.h"
#include "runtime/task_group.h"
#include "simulation/simulation.h"

namespace tabletdb {
namespace {

using simulation::DeviceSpeed;

constexpr std::uint64_t megabyte = 1'000'000;
constexpr DeviceSpeed nvme_speed{1000 * megabyte, 200'000};
constexpr DeviceSpeed volume_speed{125 * megabyte, 3000};
constexpr DeviceSpeed throttled_speed{125 * megabyte, 3000, 100ms};
// The simulated disk adds up to 1 ms to a sync, and up to 8 ms to one in 64. A write can wait for two syncs.
constexpr Duration max_write_p99 = 10ms;

// One node, whose shards write a log and files as the storage engine does.
class DiskWorkload {
 public:
  struct Measurement {
    Duration write_p99{};
    std::array<double, scheduling_class_count> megabytes_per_second{};

    [[nodiscard]] double get_rate(SchedulingClass scheduling_class) const {
      return megabytes_per_second[std::to_underlying(scheduling_class)];
    }
  };

  DiskWorkload(simulation::Simulation& simulation, const std::string& host, std::size_t shard_count)
      : simulation_(simulation), runtimes_(simulation.start_process(host, shard_count).get_runtimes()) {}
  ~DiskWorkload() {
    for (TaskGroup& tasks : task_groups_) {
      tasks.begin_close();
    }
    const auto has_ended = [this] { return std::ranges::none_of(task_groups_, &TaskGroup::get_task_count); };
    EXPECT_TRUE(simulation_.run_until(has_ended));
  }

  [[nodiscard]] Runtime& get_runtime() const { return *runtimes_.front(); }
  [[nodiscard]] DiskStatistics get_statistics() const {
    return get_runtime().disk_scheduler.get_statistics();
  }

  // Each shard gets a write of `write_bytes` at this interval, and commits them in batches.
  void start_logs(Duration interval, std::uint64_t write_bytes = 100) {
    for (Runtime* runtime : runtimes_) {
      TaskGroup& tasks = task_groups_.emplace_back(runtime->executor);
      tasks.spawn(write_log(*runtime, interval, write_bytes, tasks.get_stop_token()));
    }
  }

  // Two files on each shard.
  void start_writers(SchedulingClass scheduling_class) {
    start_jobs(scheduling_class, &DiskWorkload::write_file);
  }
  // Like start_writers(), but a link delivers only 40 blocks per second to each file, and buffers none.
  void start_paced_writers(SchedulingClass scheduling_class) {
    block_interval_ = 25ms;
    start_writers(scheduling_class);
  }
  void start_readers(SchedulingClass scheduling_class) {
    start_jobs(scheduling_class, &DiskWorkload::read_file);
  }

  void reset_measurement() {
    start_time_ = simulation_.get_executor().get_time();
    latencies_.clear();
    byte_counts_ = {};
  }

  Measurement finish_measurement() {
    Measurement measurement;
    std::ranges::sort(latencies_);
    measurement.write_p99 = latencies_.empty() ? Duration() : latencies_[latencies_.size() * 99 / 100];
    const std::chrono::duration<double> elapsed = simulation_.get_executor().get_time() - start_time_;
    for (std::size_t index = 0; index < scheduling_class_count; ++index) {
      measurement.megabytes_per_second[index] =
          static_cast<double>(byte_counts_[index]) / megabyte / elapsed.count();
    }
    return measurement;
  }

  Measurement measure_after(Duration warm_up_duration, Duration duration) {
    simulation_.run_for(warm_up_duration);
    reset_measurement();
    simulation_.run_for(duration);
    return finish_measurement();
  }

 private:
  using Job = Task<> (DiskWorkload::*)(File&, std::uint64_t&, std::stop_token);

  Task<std::unique_ptr<File>> create_file(Runtime& runtime) {
    const std::string path = fmt::format("/file-{}", file_count_++);
    co_return (co_await runtime.file_system.open_file(path, OpenMode::create_new)).value();
  }

  Task<> write_log(Runtime& runtime, Duration interval, std::uint64_t write_bytes, std::stop_token stop) {
    const std::unique_ptr<File> file = co_await create_file(runtime);
    for (TimePoint arrival_time = runtime.executor.get_time(); co_await sleep_until(arrival_time, stop);) {
      co_await runtime.disk_scheduler.wait_for_commit();
      const std::int64_t write_count = 1 + ((runtime.executor.get_time() - arrival_time) / interval);
      const Bytes frame(std::max(write_count * write_bytes, File::append_block_bytes), 'x');
      EXPECT_TRUE(co_await file->append_durably(0, frame));
      for (std::int64_t index = 0; index < write_count; ++index, arrival_time += interval) {
        latencies_.push_back(runtime.executor.get_time() - arrival_time);
      }
    }
  }

  void start_jobs(SchedulingClass scheduling_class, Job job) {
    for (Runtime* runtime : runtimes_) {
      TaskGroup& tasks = task_groups_.emplace_back(runtime->executor, scheduling_class);
      for (int index = 0; index < 2; ++index) {
        tasks.spawn([=, this, stop = tasks.get_stop_token()]() -> Task<> {
          const std::unique_ptr<File> file = co_await create_file(*runtime);
          co_await std::invoke(job, this, *file, byte_counts_[std::to_underlying(scheduling_class)], stop);
        });
      }
    }
  }

  Task<> write_file(File& file, std::uint64_t& byte_count, std::stop_token stop) {
    for (int count = 1; !stop.stop_requested(); ++count) {
      const TimePoint next_block_time = simulation_.get_executor().get_time() + block_interval_;
      EXPECT_TRUE(co_await file.write(0, block_));
      EXPECT_TRUE(co_await file.write_back(0, block_.size(), PageRetention::keep));
      byte_count += block_.size();
      if (count % 16 == 0) {
        EXPECT_TRUE(co_await file.sync());
      }
      if (block_interval_ > Duration()) {
        co_await sleep_until(next_block_time, stop);
      }
    }
  }

  Task<> read_file(File& file, std::uint64_t& byte_count, std::stop_token stop) {
    EXPECT_TRUE(co_await file.write(0, block_));
    while (!stop.stop_requested()) {
      byte_count += (co_await file.read(0, block_.size())).value().size();
    }
  }

  simulation::Simulation& simulation_;
  std::vector<Runtime*> runtimes_;
  const Bytes block_ = Bytes(mebibyte, 'x');
  Duration block_interval_{};
  std::size_t file_count_ = 0;
  TimePoint start_time_;
  std::vector<Duration> latencies_;
  std::array<std::uint64_t, scheduling_class_count> byte_counts_{};
  std::list<TaskGroup> task_groups_;
};

class DiskSchedulerTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  DiskWorkload& start_node(DeviceSpeed speed, std::size_t shard_count = 1) {
    set_speed(speed);
    return workload.emplace(simulation, host, shard_count);
  }
  void set_speed(DeviceSpeed speed) { simulation.get_disk(host).set_speed(speed); }

  const std::string host = "127.0.0.1";
  simulation::Simulation simulation{GetParam()};
  std::optional<DiskWorkload> workload;
};

TEST_P(DiskSchedulerTest, KeepsTheQueueOfAFastDeviceShort) {
  DiskWorkload& node = start_node(nvme_speed, 8);
  node.start_logs(2ms);
  node.start_writers(SchedulingClass::streaming);
  const auto measurement = node.measure_after(1s, 3s);
  EXPECT_LT(measurement.write_p99, max_write_p99);
  EXPECT_GT(measurement.get_rate(SchedulingClass::streaming), 900);
}

TEST_P(DiskSchedulerTest, KeepsTheQueueOfAVolumeShort) {
  DiskWorkload& node = start_node(volume_speed, 2);
  node.start_logs(2ms);
  node.start_writers(SchedulingClass::streaming);
  const auto measurement = node.measure_after(2s, 20s);
  EXPECT_LT(measurement.write_p99, max_write_p99);
  EXPECT_GT(measurement.get_rate(SchedulingClass::streaming), 110);
}

TEST_P(DiskSchedulerTest, StaysBelowBothLimitsOfAThrottle) {
  DiskWorkload& node = start_node(throttled_speed, 2);
  node.start_logs(300us);
  node.start_writers(SchedulingClass::streaming);
  const auto measurement = node.measure_after(5s, 20s);
  EXPECT_LT(measurement.write_p99, max_write_p99);
  EXPECT_GT(measurement.get_rate(SchedulingClass::streaming), 105);
}

TEST_P(DiskSchedulerTest, PacesCommitsThatAloneExhaustTheOperations) {
  DiskWorkload& node = start_node(throttled_speed, 4);
  node.start_logs(200us);
  EXPECT_LT(node.measure_after(3s, 20s).write_p99, max_write_p99);
  EXPECT_NEAR(node.get_statistics().limits.operations.value_or(0), 3000, 400);
  EXPECT_FALSE(node.get_statistics().limits.bytes);
}

TEST_P(DiskSchedulerTest, PacesBackgroundReads) {
  DiskWorkload& node = start_node(volume_speed, 2);
  node.start_logs(2ms);
  node.start_readers(SchedulingClass::backup);
  const auto measurement = node.measure_after(2s, 10s);
  EXPECT_LT(measurement.write_p99, max_write_p99);
  EXPECT_GT(measurement.get_rate(SchedulingClass::backup), 105);
}

TEST_P(DiskSchedulerTest, FollowsAChangeOfSpeed) {
  DiskWorkload& node = start_node({250 * megabyte});
  node.start_logs(2ms);
  node.start_writers(SchedulingClass::streaming);
  EXPECT_GT(node.measure_after(2s, 3s).get_rate(SchedulingClass::streaming), 225);
  set_speed({60 * megabyte});
  const auto slow = node.measure_after(2s, 10s);
  EXPECT_LT(slow.write_p99, max_write_p99);
  EXPECT_GT(slow.get_rate(SchedulingClass::streaming), 50);
  set_speed({250 * megabyte});
  const auto fast = node.measure_after(10s, 3s);
  EXPECT_LT(fast.write_p99, max_write_p99);
  EXPECT_GT(fast.get_rate(SchedulingClass::streaming), 225);
}

TEST_P(DiskSchedulerTest, UsesTheWholeDeviceWithoutClients) {
  DiskWorkload& node = start_node(volume_speed);
  node.start_writers(SchedulingClass::streaming);
  EXPECT_GT(node.measure_after(1s, 10s).get_rate(SchedulingClass::streaming), 123);
}

TEST_P(DiskSchedulerTest, SetsNoLimitOnADeviceWithCapacityToSpare) {
  DiskWorkload& node = start_node({}, 4);
  node.start_logs(200us);
  std::ignore = node.measure_after(0s, 30s);
  const DiskStatistics statistics = node.get_statistics();
  EXPECT_LT(statistics.classes[std::to_underlying(SchedulingClass::foreground)].wait_time, 1s);
}

TEST_P(DiskSchedulerTest, SharesTheDeviceByWeight) {
  DiskWorkload& node = start_node(volume_speed, 2);
  node.start_logs(2ms);
  node.start_writers(SchedulingClass::streaming);
  node.start_writers(SchedulingClass::compaction);
  node.start_readers(SchedulingClass::backup);
  const auto measurement = node.measure_after(2s, 10s);
  EXPECT_GT(measurement.get_rate(SchedulingClass::streaming), 85);
  EXPECT_GT(measurement.get_rate(SchedulingClass::compaction), 10);
  EXPECT_GT(measurement.get_rate(SchedulingClass::backup), 5);
}

TEST_P(DiskSchedulerTest, DoesNotHoldAFlushForWhichWritesWait) {
  DiskWorkload& node = start_node({30 * megabyte});
  node.start_logs(2ms);
  node.start_writers(SchedulingClass::streaming);
  node.start_writers(SchedulingClass::flush);
  ASSERT_TRUE(simulation.run_until([&] { return node.get_statistics().limits.bytes.has_value(); }));
  set_speed({250 * megabyte});
  node.get_runtime().disk_scheduler.add_flush_waiters(node.get_runtime().executor, 1);
  EXPECT_GT(node.measure_after(0s, 300ms).get_rate(SchedulingClass::flush), 150);
}

TEST_P(DiskSchedulerTest, GivesBackgroundWorkAFloor) {
  DiskWorkload& node = start_node(volume_speed);
  node.start_logs(1ms, 100'000);
  node.start_writers(SchedulingClass::compaction);
  EXPECT_GT(node.measure_after(2s, 10s).get_rate(SchedulingClass::compaction), 15);
}

TEST_P(DiskSchedulerTest, KeepsItsShareBesideAnUnscheduledUser) {
  DiskWorkload& node = start_node(volume_speed);
  node.start_logs(2ms);
  node.start_writers(SchedulingClass::streaming);
  FileSystem& disk = simulation.start_process("127.0.0.2").mount_disk(simulation.get_disk(host));
  TaskGroup neighbor(simulation.get_executor());
  neighbor.spawn([&]() -> Task<> {
    const auto file = (co_await disk.open_file("/neighbor", OpenMode::create_new)).value();
    const Bytes bytes(2 * mebibyte, 'x');
    while (!neighbor.get_stop_token().stop_requested()) {
      EXPECT_TRUE(co_await file->write_durably(0, bytes));
    }
  });
  // Without a scheduler the node gets half.
  EXPECT_GT(node.measure_after(0s, 30s).get_rate(SchedulingClass::streaming), 40);
  simulation.run(simulation.get_executor(), [&] { return neighbor.close(); });
}

// Such are the stalls of a virtual machine whose host is busy. No limit would shorten them.
TEST_P(DiskSchedulerTest, SetsNoLimitForStallsThatItDoesNotCause) {
  DiskWorkload& node = start_node({250 * megabyte, 32'000});
  node.start_logs(200us);
  FileSystem& disk = simulation.start_process("127.0.0.2").mount_disk(simulation.get_disk(host));
  TaskGroup neighbor(simulation.get_executor());
  neighbor.spawn([&]() -> Task<> {
    const auto file = (co_await disk.open_file("/neighbor", OpenMode::create_new)).value();
    const Bytes bytes(6 * mebibyte, 'x');
    Random& random = node.get_runtime().random;
    for (int count = 1; !neighbor.get_stop_token().stop_requested(); ++count) {
      EXPECT_TRUE(co_await file->write_durably(0, BytesView(bytes).substr(random() % (5 * mebibyte))));
      co_await sleep_for(1ms * (random() % (count % 8 == 0 ? 1000 : 100)));
    }
  });
  std::ignore = node.measure_after(0s, 10s);
  node.start_paced_writers(SchedulingClass::streaming);
  EXPECT_GT(node.measure_after(0s, 20s).get_rate(SchedulingClass::streaming), 72);
  EXPECT_LT(node.get_statistics().classes[std::to_underlying(SchedulingClass::foreground)].wait_time, 100ms);
  simulation.run(simulation.get_executor(), [&] { return neighbor.close(); });
}

TEST_P(DiskSchedulerTest, SetsNoLimitForWaitsForTheCpu) {
  DiskWorkload& node = start_node(nvme_speed);
  simulation.set_step_duration(200us);
  TaskGroup neighbors(simulation.get_executor());
  for (Runtime* neighbor : simulation.start_process("127.0.0.2", 10).get_runtimes()) {
    neighbors.spawn(run_on(neighbor->executor, [stop = neighbors.get_stop_token()]() -> Task<> {
      while (!stop.stop_requested()) {
        co_await yield();
      }
    }));
  }
  node.start_logs(2ms);
  node.start_writers(SchedulingClass::streaming);
  simulation.run_for(10s);
  EXPECT_EQ(node.get_statistics().saturation_count, 0);
  simulation.run(simulation.get_executor(), [&] { return neighbors.close(); });
}

INSTANTIATE_TEST_SUITE_P(Seeds, DiskSchedulerTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace tabletdb
