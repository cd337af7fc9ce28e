#include "server/record_files.h"

#include <ranges>

#include <gtest/gtest.h>

#include "simulation/simulation.h"

namespace tabletdb::server {
namespace {

class RecordFilesTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::size_t keyspace_count = 500;

  // Loads the files in a new process, runs `body`, and cuts the power.
  void run_process(const std::function<Task<>(topology::TopologyView&, RecordFiles&)>& body) {
    simulation::SimulatedProcess& process = simulation_.start_process("10.0.0.1");
    Runtime& runtime = process.get_runtime();
    sync_points_ = &runtime.sync_points;
    simulation_.run(runtime.executor, [&]() -> Task<> {
      EXPECT_TRUE(co_await runtime.file_system.create_directories("/data"));
      topology::TopologyView view;
      RecordFiles files(runtime, view, "/data");
      EXPECT_TRUE(co_await files.load());
      co_await body(view, files);
      co_await files.close();
    });
    process.crash();
  }

  void change_keyspace(topology::TopologyView& view, std::size_t index) {
    topology::KeyspaceRecord keyspace;
    keyspace.name = fmt::format("{:040}", index);
    keyspace.version = ++last_version_;
    view.apply(topology::TopologyUpdate{.keyspaces = {keyspace}});
  }

  [[nodiscard]] Bytes read_both_files() const {
    return disk_.get_file_contents("/data/records-0").value_or("") +
           disk_.get_file_contents("/data/records-1").value_or("");
  }

  simulation::Simulation simulation_{GetParam()};
  simulation::SimulatedDisk& disk_ = simulation_.get_disk("10.0.0.1");
  storage::DiskBudget budget_{gibibyte};
  topology::RecordVersion last_version_ = 0;
  SyncPoints* sync_points_ = nullptr;  // Of the running process.
};

INSTANTIATE_TEST_SUITE_P(Seeds, RecordFilesTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(RecordFilesTest, SavesOneChangeInOneBlock) {
  run_process([&](topology::TopologyView& view, RecordFiles& files) -> Task<> {
    for (std::size_t index = 0; index < keyspace_count; ++index) {
      change_keyspace(view, index);
    }
    EXPECT_TRUE(co_await files.save_view());
    Bytes before = read_both_files();
    change_keyspace(view, 0);
    EXPECT_TRUE(co_await files.save_view());
    const Bytes after = read_both_files();
    before.resize(after.size());
    const auto differences = std::views::zip_transform(std::not_equal_to(), before, after);
    EXPECT_LE(std::ranges::count(differences, true), 4 * kibibyte);
  });
}

TEST_P(RecordFilesTest, SavesADropMarkerInUnder110Bytes) {
  constexpr std::size_t marker_count = 1000;
  run_process([&](topology::TopologyView& view, RecordFiles& files) -> Task<> {
    for (std::size_t index = 0; index < marker_count; ++index) {
      topology::TableRecord marker{.version = 3, .state = topology::TableState::dropped};
      marker.schema.id = TableId::generate(simulation_.get_random());
      marker.schema.keyspace = "truncation";
      marker.schema.name = "rows";
      view.apply(topology::TopologyUpdate{.tables = {std::make_shared<topology::TableRecord>(marker)}});
    }
    EXPECT_TRUE(co_await files.save_view());
  });
  EXPECT_LT(read_both_files().size(), 2 * marker_count * 110);  // Half of a file is spare space.
  run_process([&](topology::TopologyView& view, RecordFiles&) -> Task<> {
    EXPECT_EQ(view.get_snapshot()->get_tables().size(), marker_count);
    co_return;
  });
}

TEST_P(RecordFilesTest, SavesWhileTheNextCheckpointIsEncodedAndKeepsThoseChanges) {
  const std::string point = "server.records.before_encode_checkpoint";
  std::vector<topology::KeyspaceRecord> saved_records;
  run_process([&](topology::TopologyView& view, RecordFiles& files) -> Task<> {
    files.start(budget_);
    sync_points_->hold(point);
    std::size_t index = 0;
    while (index < keyspace_count) {
      change_keyspace(view, index++);
    }
    const auto save_change = [&]() -> Task<> {
      change_keyspace(view, index++);
      EXPECT_TRUE(co_await files.save_view());
      co_await sleep_for(1s);
    };
    while (sync_points_->get_held_count(point) == 0 && index < 2 * keyspace_count) {
      co_await save_change();
    }
    co_await save_change();
    EXPECT_EQ(sync_points_->get_held_count(point), 1);
    EXPECT_FALSE(disk_.get_file_contents("/data/records-0"));
    sync_points_->release(point);
    co_await sleep_for(1s);
    while (!disk_.get_file_contents("/data/records-0")) {
      co_await save_change();
    }
    saved_records = view.get_snapshot()->list_keyspace_records();
  });
  run_process([&](topology::TopologyView& view, RecordFiles&) -> Task<> {
    topology::Topology loaded = *view.get_snapshot();
    EXPECT_TRUE(loaded.apply({.keyspaces = saved_records}).is_empty());
    co_return;
  });
}

TEST_P(RecordFilesTest, KeepsEverySavedRecordThroughFailedSyncsAndPowerLosses) {
  Random& random = simulation_.get_random();
  bool can_fail = false;
  disk_.set_fault_hook([&](std::string_view, const std::string&) {
    return can_fail && random() % 20 == 0 ? make_error(ErrorCode::io, "injected failure") : Result<>();
  });
  std::vector<topology::KeyspaceRecord> saved_records;
  for (int boot_count = 0; boot_count < 40; ++boot_count) {
    run_process([&](topology::TopologyView& view, RecordFiles& files) -> Task<> {
      topology::Topology loaded = *view.get_snapshot();
      EXPECT_TRUE(loaded.apply({.keyspaces = saved_records}).is_empty()) << "boot " << boot_count;
      can_fail = true;
      for (std::uint64_t save_count = random() % 12; save_count > 0; --save_count) {
        change_keyspace(view, random() % keyspace_count);
        if (co_await files.save_view()) {
          saved_records = view.get_snapshot()->list_keyspace_records();
        }
      }
      can_fail = false;
    });
  }
  EXPECT_GT(saved_records.size(), 50);
}

TEST_P(RecordFilesTest, TakesNoSpareSpaceOnAFullDisk) {
  storage::SpaceReservation other_data(budget_, storage::SpacePriority::reclaim);
  ASSERT_TRUE(other_data.grow(budget_.get_limit_bytes(storage::SpacePriority::reclaim)));
  run_process([&](topology::TopologyView& view, RecordFiles& files) -> Task<> {
    for (std::size_t index = 0; index < keyspace_count; ++index) {
      change_keyspace(view, index);
    }
    files.start(budget_);
    EXPECT_TRUE(co_await files.save_view());
    const Bytes contents = read_both_files();
    EXPECT_LE(contents.size() - contents.find_last_not_of('\0'), 2 * storage::block_bytes);
    EXPECT_EQ(budget_.get_used_bytes(), other_data.get_bytes() + contents.size());
  });
  run_process([&](topology::TopologyView& view, RecordFiles&) -> Task<> {
    EXPECT_EQ(view.get_snapshot()->list_keyspaces().size(), keyspace_count);
    co_return;
  });
}

}  // namespace
}  // namespace tabletdb::server
