#include <set>

#include <gmock/gmock.h>

#include "runtime/task_group.h"
#include "simulation/simulation.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb::simulation {
namespace {

using test::FailsWith;
using testing::ElementsAre;

constexpr std::size_t sector_bytes = 512;

// One process with a directory /data, driven from outside the simulation.
struct Machine {
  explicit Machine(std::uint64_t seed = 1) : simulation(seed) {
    EXPECT_TRUE(run(file_system.create_directories("/data")));
  }

  template <typename T>
  T run(Task<T> task) {
    return simulation.run(simulation.get_executor(), [&] { return std::move(task); });
  }
  std::unique_ptr<File> create_durable_file(const std::string& path, const Bytes& contents) {
    EXPECT_TRUE(run(write_file_atomically(file_system, path, contents)));
    return run(file_system.open_file(path, OpenMode::read_write)).value();
  }
  // Returns the first byte of each sector, with '0' for a zero byte.
  std::string summarize_file(const std::string& path) {
    const Bytes contents = disk.get_file_contents(path).value();
    std::string summary;
    for (std::size_t offset = 0; offset < contents.size(); offset += sector_bytes) {
      EXPECT_EQ(contents.substr(offset, sector_bytes), Bytes(sector_bytes, contents[offset]));
      summary += contents[offset] == '\0' ? '0' : contents[offset];
    }
    return summary;
  }

  Simulation simulation;
  SimulatedProcess& process = simulation.start_process("10.0.0.1");
  SimulatedDisk& disk = simulation.get_disk("10.0.0.1");
  FileSystem& file_system = process.get_runtime().file_system;
};

std::set<std::string> collect_outcomes(const std::function<std::string(Machine&)>& run_scenario) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    Machine machine(seed);
    outcomes.insert(run_scenario(machine));
  }
  return outcomes;
}

TEST(DiskTest, PowerLossRevertsUnsyncedSectorsIndependently) {
  const auto outcomes = collect_outcomes([](Machine& machine) {
    const auto file = machine.create_durable_file("/data/file", Bytes(2 * sector_bytes, 'a'));
    EXPECT_TRUE(machine.run(file->write(sector_bytes, Bytes(2 * sector_bytes, 'b'))));
    machine.process.crash();
    return machine.summarize_file("/data/file");
  });
  EXPECT_THAT(outcomes, ElementsAre("aa", "aa0", "aab", "ab", "ab0", "abb"));
}

TEST(DiskTest, SyncDoesNotCoverConcurrentWrite) {
  const auto outcomes = collect_outcomes([](Machine& machine) {
    const auto file = machine.create_durable_file("/data/file", Bytes(2 * sector_bytes, 'a'));
    const Bytes sector(sector_bytes, 'b');
    EXPECT_TRUE(machine.run(file->write(0, sector)));
    std::vector<Task<Result<>>> tasks;
    tasks.push_back(file->sync());
    tasks.push_back(file->write(sector_bytes, sector));
    machine.run(wait_for_all(std::move(tasks)));
    machine.process.crash();
    return machine.summarize_file("/data/file");
  });
  EXPECT_THAT(outcomes, ElementsAre("ba", "bb"));
}

TEST(DiskTest, SyncAfterFailedSyncCoversOnlyLaterWrites) {
  const auto outcomes = collect_outcomes([](Machine& machine) {
    const auto file = machine.create_durable_file("/data/file", Bytes(2 * sector_bytes, 'a'));
    EXPECT_TRUE(machine.run(file->write(0, Bytes(2 * sector_bytes, 'b'))));
    machine.disk.set_fault_hook([&](std::string_view, const std::string&) -> Result<> {
      machine.disk.set_fault_hook(nullptr);
      return make_error(ErrorCode::io, "injected");
    });
    EXPECT_THAT(machine.run(file->sync()), FailsWith(ErrorCode::io));
    EXPECT_TRUE(machine.run(file->write(0, Bytes(sector_bytes, 'c'))));
    EXPECT_TRUE(machine.run(file->sync()));
    machine.process.crash();
    return machine.summarize_file("/data/file");
  });
  EXPECT_THAT(outcomes, ElementsAre("ca", "cb"));
}

TEST(DiskTest, PowerLossRevertsUnsyncedNamesAndRenameIsAtomic) {
  const auto outcomes = collect_outcomes([](Machine& machine) {
    machine.create_durable_file("/data/a", "contents");
    machine.create_durable_file("/data/x", "contents");
    EXPECT_TRUE(machine.run(machine.file_system.rename_file("/data/a", "/data/b")));
    EXPECT_TRUE(machine.run(machine.file_system.remove_file("/data/x")));
    machine.process.crash();
    std::string names;
    for (const std::string& path : machine.disk.list_files("/")) {
      names += path.back();
    }
    EXPECT_EQ(machine.disk.get_used_bytes(), names.size() * 4 * kibibyte);
    return names;
  });
  EXPECT_THAT(outcomes, ElementsAre("a", "ax", "b", "bx"));
}

TEST(DiskTest, AtomicWriteLeavesOldOrNewContentsAtEveryCrashPoint) {
  const auto outcomes = collect_outcomes([](Machine& machine) {
    machine.create_durable_file("/data/file", Bytes(sector_bytes, 'a'));
    Executor& executor = machine.simulation.get_executor();
    executor.add_timer(executor.get_time() + Duration(machine.simulation.get_random()() % 3'000'000),
                       [&] { machine.process.crash(); });
    const Result<> result =
        machine.run(write_file_atomically(machine.file_system, "/data/file", Bytes(2 * sector_bytes, 'b')));
    machine.process.crash();
    return (result ? "succeeded " : "failed ") + machine.summarize_file("/data/file");
  });
  EXPECT_THAT(outcomes, ElementsAre("failed a", "failed bb", "succeeded bb"));
}

TEST(DiskTest, KillKeepsUnsyncedWritesUntilPowerLoss) {
  const auto outcomes = collect_outcomes([](Machine& machine) {
    const auto file = machine.create_durable_file("/data/file", Bytes(sector_bytes, 'a'));
    EXPECT_TRUE(machine.run(file->write(0, Bytes(sector_bytes, 'b'))));
    machine.process.kill();
    const std::string summary = machine.summarize_file("/data/file");
    machine.simulation.start_process("10.0.0.1").crash();
    return summary + machine.summarize_file("/data/file");
  });
  EXPECT_THAT(outcomes, ElementsAre("ba", "bb"));
}

TEST(DiskTest, CrashInFaultHookPreventsTheOperation) {
  Machine machine;
  const auto file = machine.create_durable_file("/data/file", "old");
  machine.disk.set_fault_hook([&](std::string_view, const std::string&) -> Result<> {
    machine.process.crash();
    return {};
  });
  EXPECT_THAT(machine.run(file->write(0, "new")), FailsWith(ErrorCode::io));
  EXPECT_THAT(machine.run(machine.file_system.remove_file("/data/file")), FailsWith(ErrorCode::io));
  EXPECT_EQ(machine.disk.get_file_contents("/data/file"), "old");
}

TEST(DiskTest, SpaceIsFreedAfterLastLinkAndLastDescriptor) {
  Machine machine;
  const auto file = machine.create_durable_file("/data/file", Bytes(5000, 'a'));
  EXPECT_TRUE(machine.run(machine.file_system.link_file("/data/file", "/link")));
  EXPECT_EQ(machine.disk.get_used_bytes(), 8 * kibibyte);
  EXPECT_TRUE(machine.run(machine.file_system.remove_file("/data/file")));
  EXPECT_TRUE(machine.run(machine.file_system.remove_file("/link")));
  EXPECT_EQ(machine.disk.get_used_bytes(), 8 * kibibyte);
  machine.run(file->close());
  EXPECT_EQ(machine.disk.get_used_bytes(), 0);
}

TEST(DiskTest, FullDiskWritesPrefixAndAllowsOverwrites) {
  Machine machine;
  machine.disk.set_capacity(8 * kibibyte);
  const auto file = machine.create_durable_file("/data/file", "");
  EXPECT_THAT(machine.run(file->write(0, Bytes(10'000, 'a'))), FailsWith(ErrorCode::disk_full, "/data/file"));
  EXPECT_EQ(machine.run(machine.file_system.get_space("/data"))->available_bytes, 0);
  EXPECT_TRUE(machine.run(file->write(0, Bytes(8 * kibibyte, 'b'))));
}

TEST(DiskTest, MountedDiskLosesNothingInCrash) {
  const auto outcomes = collect_outcomes([](Machine& machine) {
    SimulatedDisk& shared_disk = machine.simulation.get_disk("shared");
    const auto file =
        machine.run(machine.process.mount_disk(shared_disk).open_file("/file", OpenMode::create_new)).value();
    EXPECT_TRUE(machine.run(file->write(0, "before")));
    machine.process.crash();
    EXPECT_THAT(machine.run(file->write(0, "after")), FailsWith(ErrorCode::io));
    return shared_disk.get_file_contents("/file").value();
  });
  EXPECT_THAT(outcomes, ElementsAre("before"));
}

TEST(DiskTest, RestoredImageIsDurableAndKeepsHardLinks) {
  Machine machine;
  const auto file = machine.create_durable_file("/data/file", "old");
  EXPECT_TRUE(machine.run(machine.file_system.link_file("/data/file", "/data/link")));
  const SimulatedDisk::Image image = machine.disk.create_image();
  EXPECT_TRUE(machine.run(file->write(0, "new")));
  machine.create_durable_file("/data/later", "later");
  machine.process.kill();
  machine.disk.restore_image(image);
  machine.disk.lose_power(machine.simulation.get_random());
  EXPECT_THAT(machine.disk.list_files("/data"), ElementsAre("/data/file", "/data/link"));
  EXPECT_EQ(machine.disk.get_file_contents("/data/link"), "old");
  EXPECT_EQ(machine.disk.get_used_bytes(), 4 * kibibyte);
}

TEST(DiskTest, FlipBitAndErase) {
  Machine machine;
  machine.create_durable_file("/data/file", "bb");
  machine.disk.flip_bit("/data/file", 1);
  EXPECT_EQ(machine.disk.get_file_contents("/data/file"), "bc");
  machine.disk.erase();
  EXPECT_FALSE(machine.disk.has_file("/data/file"));
  EXPECT_EQ(machine.disk.get_used_bytes(), 0);
}

}  // namespace
}  // namespace tabletdb::simulation
