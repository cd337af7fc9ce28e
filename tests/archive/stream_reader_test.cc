// Listings of a stream that are no snapshot, are slow, or have foreign objects.
#include "backup/stream/stream_reader.h"

#include <gmock/gmock.h>

#include "backup/replay/fence_request.h"
#include "simulation/simulation.h"
#include "tests/support/test_table.h"

namespace tabletdb::backup {
namespace {

// Has only listings, each of which takes 200 ms.
class ListedStore final : public ObjectStore {
 public:
  Task<Result<>> visit_listing(std::string directory, ListingPageVisitor visit, std::stop_token) override {
    ObjectListing page;
    for (const std::string& key : keys) {
      if (key.starts_with(directory + "/") && once_omitted_keys.erase(key) == 0) {
        page[key] = 0;
      }
    }
    co_await sleep_for(200ms, {});
    co_return co_await visit(std::move(page));
  }
  Task<Result<Bytes>> read_object(std::string, std::uint64_t, std::size_t, std::stop_token) override {
    co_return Bytes();
  }
  Task<Result<std::uint64_t>> get_object_size(std::string, std::stop_token) override { co_return 0; }
  Task<Result<>> put_object(std::string, std::uint64_t, ChunkSource, std::stop_token) override {
    co_return put_result;
  }
  Task<Result<>> sync_objects(std::string, std::stop_token) override { co_return {}; }
  Task<Result<>> delete_object(std::string, std::stop_token) override { co_return {}; }
  [[nodiscard]] std::string describe_object(std::string_view key) const override { return std::string(key); }

  std::set<std::string> keys;
  std::set<std::string> once_omitted_keys;
  Result<> put_result;
};

class StreamReader : public testing::Test {
 protected:
  // Returns their keys.
  std::vector<std::string> add_checkpoints(int count, WallTime::duration duration) {
    std::vector<std::string> keys;
    for (int index = 0; index < count; ++index) {
      const WallTime end = start_time + ((index + 1) * duration);
      keys.push_back(get_checkpoint_key(stream, {.interval = {end - duration, end}}, 0));
      store.keys.insert({keys.back(), get_hour_key(stream, get_hour(end))});
    }
    return keys;
  }
  std::vector<CheckpointName> list_all_checkpoints() {
    return test::require(simulation.run(simulation.get_executor(),
                                        [&] { return list_checkpoints(store, stream, start_time, {}); }));
  }

  simulation::Simulation simulation{1};
  ListedStore store;
  const StreamId stream{};
  const WallTime start_time{1000h};
};

TEST_F(StreamReader, DoesNotTakeACheckpointThatAppearsDuringAListingForAGap) {
  store.once_omitted_keys = {add_checkpoints(3, 2s).at(1)};
  EXPECT_THAT(find_gaps(list_all_checkpoints(), {start_time, start_time + 6s}), testing::IsEmpty());
}

TEST_F(StreamReader, ListsTheHoursOfAMonthConcurrently) {
  add_checkpoints(720, 1h);
  const TimePoint listing_start_time = simulation.get_executor().get_time();
  const std::vector<CheckpointName> names = list_all_checkpoints();
  EXPECT_EQ(names.size(), 720);
  EXPECT_TRUE(std::ranges::is_sorted(names, {}, [](const auto& name) { return name.interval.end; }));
  EXPECT_LT(simulation.get_executor().get_time() - listing_start_time, 20s);
}

TEST_F(StreamReader, IgnoresTheObjectThatStandsForADirectory) {
  store.keys = {std::string(streams_directory) + "/"};
  const auto streams = simulation.run(simulation.get_executor(), [&] { return list_streams(store, {}); });
  ASSERT_TRUE(streams) << streams.error().message;
  EXPECT_EQ(streams->size(), 0);
}

TEST(FenceRequest, GivesUpOnAStoreThatStaysUnavailableForWrites) {
  simulation::Simulation simulation(1);
  ListedStore store;
  store.put_result = make_error(ErrorCode::unavailable, "HTTP 507");
  FenceRequest fence;
  const auto send_at = [&](Duration time) {
    return simulation.run(simulation.get_executor(),
                          [&] { return fence.send(store, {}, TimePoint(time), {}); });
  };
  EXPECT_FALSE(send_at(0s));
  EXPECT_FALSE(send_at(10s));
  EXPECT_TRUE(send_at(20s));
  EXPECT_THAT(fence.get_failure_cause(), testing::HasSubstr("HTTP 507"));
}

}  // namespace
}  // namespace tabletdb::backup
