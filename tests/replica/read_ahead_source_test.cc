#include "replica/transfer/read_ahead_source.h"

#include "simulation/simulation.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb::replica {
namespace {

constexpr Duration round_trip = 3ms;

struct SlowSource final : storage::ByteSource {
  Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) override {
    read_bytes += size;
    co_await sleep_for(round_trip);
    if (offset + size > failure_offset) {
      co_return make_error(ErrorCode::io, "injected");
    }
    co_return contents.substr(offset, size);
  }

  Bytes contents;
  std::uint64_t failure_offset = UINT64_MAX;
  std::uint64_t read_bytes = 0;
};

class ReadAheadSourceTest : public testing::Test {
 protected:
  static constexpr std::size_t scan_read_bytes = 250'000;
  static constexpr std::size_t scan_read_count = 32;
  static constexpr std::size_t file_bytes = scan_read_count * scan_read_bytes;

  ReadAheadSourceTest() {
    file->contents.resize(file_bytes);
    std::ranges::generate(file->contents, [&] { return static_cast<char>(random()); });
  }
  ~ReadAheadSourceTest() override {
    simulation.run(executor, [&] { return pool.tasks.close(); });
  }

  ReadAheadSource create_source() { return {{{.size_bytes = file_bytes}, file}, pool}; }
  Result<Bytes> read_range(ReadAheadSource& source, std::uint64_t offset, std::size_t size) {
    return simulation.run(executor, [&] { return source.read(offset, size); });
  }

  Random random{1};
  simulation::Simulation simulation{1};
  Executor& executor = simulation.get_executor();
  ReadAheadPool pool{.tasks = TaskGroup(executor)};
  std::shared_ptr<SlowSource> file = std::make_shared<SlowSource>();
};

TEST_F(ReadAheadSourceTest, ScanOverlapsItsRoundTripsAndReadsEachByteOnce) {
  ReadAheadSource source = create_source();
  const TimePoint start_time = executor.get_time();
  for (std::size_t offset = 0; offset < file_bytes; offset += scan_read_bytes) {
    ASSERT_TRUE(read_range(source, offset, scan_read_bytes) ==
                file->contents.substr(offset, scan_read_bytes));
  }
  EXPECT_LT(executor.get_time() - start_time, round_trip * scan_read_count / 4);
  EXPECT_EQ(file->read_bytes, file_bytes);
}

TEST_F(ReadAheadSourceTest, RandomReadsMatchTheFile) {
  ReadAheadSource source = create_source();
  for (int round = 0; round < 200; ++round) {
    const std::size_t offset = random() % file_bytes;
    const std::size_t size = random() % (round % 2 == 0 ? 3 * mebibyte : 50'000);
    ASSERT_TRUE(read_range(source, offset, size) == file->contents.substr(offset, size)) << round;
  }
}

TEST_F(ReadAheadSourceTest, ReportsTheFailureOfABlockOnlyWhenItIsRead) {
  file->failure_offset = mebibyte;
  ReadAheadSource source = create_source();
  EXPECT_TRUE(read_range(source, 0, scan_read_bytes));
  EXPECT_TRUE(read_range(source, scan_read_bytes, scan_read_bytes));
  EXPECT_THAT(read_range(source, mebibyte, scan_read_bytes), test::FailsWith(ErrorCode::io));
}

TEST_F(ReadAheadSourceTest, SourcesShareOneMemoryLimit) {
  std::vector<ReadAheadSource> sources;
  while (sources.size() < 20) {
    ASSERT_TRUE(read_range(sources.emplace_back(create_source()), 0, scan_read_bytes));
  }
  EXPECT_EQ(file->read_bytes, (sources.size() * scan_read_bytes) +
                                  (ReadAheadPool::max_block_count * ReadAheadPool::block_bytes));
}

}  // namespace
}  // namespace tabletdb::replica
