// A second cluster that follows the primary.
#pragma once

#include "tests/replay/replay_fixture.h"

namespace tabletdb::backup {

using topology::StandbyRecord;
using topology::StandbyState;

class Standby : public ReplayFixture {
 protected:
  using ReplayFixture::ReplayFixture;

  Result<JobStatus> try_start_standby() {
    return second.call_operator(StartRecoveryRequest{.restore = {test_location}, .is_standby = true});
  }
  void start_standby() {
    ship_store();
    second.expect_complete(require(try_start_standby()).id);
  }
  std::optional<StandbyRecord> find_record() {
    return second.list_serving_shards().front()->view.get_snapshot()->get_cluster().standby;
  }
  void wait_for_replay() {
    const WallTime watermark = ship_store();
    const auto is_replayed = [&] { return find_record()->replayed_time >= watermark; };
    ASSERT_TRUE(second.get_simulation().run_until(is_replayed, 2min)) << find_record()->message;
  }
  // The primary runs meanwhile, and so does `step` once a second. Returns the last response.
  StandbyRecord promote(PromoteRequest request = {}, const std::function<void()>& step = [] {}) {
    const TimePoint deadline = second.get_time() + 2min;
    StandbyRecord record = require(second.call_operator(request));
    while (record.state == StandbyState::promoting && second.get_time() < deadline) {
      second.get_simulation().run_for(1s);
      primary.run_for(1s);
      step();
      if (receives_objects) {
        copy_fence_request();
        copy_new_objects();
      }
      record = require(second.call_operator(request));
    }
    copy_fence_request();
    return record;
  }
  // The only object that goes from the standby to the primary, which can be stopped.
  void copy_fence_request() {
    const std::vector<std::string> paths = second.get_store_disk().list_files(test_location);
    const auto request =
        std::ranges::find_if(paths, [](const std::string& path) { return path.ends_with("/stops/fence"); });
    if (request == paths.end() || primary.get_store_disk().has_file(*request)) {
      return;
    }
    const std::string& path = *request;
    auto& process = primary.get_simulation().start_process("10.98.0.1");
    FileSystem& file_system = process.mount_disk(primary.get_store_disk());
    require(primary.get_simulation().run(process.get_runtime().executor, [&] {
      return write_file_atomically(file_system, path,
                                   require(second.get_store_disk().get_file_contents(path)));
    }));
  }
  void set_store_read_only(bool is_read_only) {
    second.get_store_disk().set_fault_hook([is_read_only](std::string_view, const std::string& path) {
      return is_read_only && path.contains("/temporary") ? make_error(ErrorCode::io, "read-only file system")
                                                         : Result<>();
    });
  }
  void expect_lossless_promotion() {
    const StandbyRecord record = promote();
    EXPECT_EQ(record.state, StandbyState::promoted);
    EXPECT_EQ(record.message, "");
    const RowMap rows = second.read_table("test_rf3", "events");
    EXPECT_EQ(rows.size(), primary.rows.size());
    EXPECT_TRUE(rows == primary.rows);
  }

  bool receives_objects = true;  // During promote().
  static constexpr std::string_view insert =
      "INSERT INTO test_rf3.events (key, position, value) VALUES (-1, 0, 0x00)";
};

}  // namespace tabletdb::backup
