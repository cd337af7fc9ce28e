#include "storage/read/file_merge.h"

#include "tests/sstable/stream_fixture.h"

namespace tabletdb::storage {
namespace {

// Each file has the rows of one day, in a partition of that day, and two partitions at the extreme tokens.
class DailyFilesTest : public StreamFixture {
 protected:
  static constexpr std::size_t day_count = 90;
  static constexpr std::size_t rows_per_day = 10;

  static PartitionKey get_day_key(std::size_t day) { return {static_cast<Token>(day), "key"}; }
  static Bytes get_row_key(std::size_t day, std::size_t index) {
    return "t" + make_big_endian((day * rows_per_day) + index);
  }

  DailyFilesTest() {
    for (std::size_t day = 0; day < day_count; ++day) {
      std::vector<PartitionChunk> chunks{
          {{{min_token, "key"}}}, {{get_day_key(day)}}, {{{max_token, "key"}}}};
      for (PartitionChunk& chunk : chunks) {
        for (std::size_t index = 0; index < rows_per_day; ++index) {
          chunk.partition.rows.push_back({.clustering_key = get_row_key(day, index), .marker = {1}});
        }
      }
      files_.push_back(write_memory_file(chunks, day + 1));
    }
    read_row_keys(make_partition_command(get_day_key(0)));  // Caches the roots.
  }

  std::vector<Bytes> read_row_keys(const ReadCommand& command) {
    const std::uint64_t initial_file_count = reader.get_statistics().file_count;
    const ReadResult result =
        read_page(*merge_files(reader, list_source_files(files_), command, {}), command).value();
    opened_file_count = reader.get_statistics().file_count - initial_file_count;
    return {std::from_range, result.partitions | std::views::transform(&Partition::rows) | std::views::join |
                                 std::views::transform(&Row::clustering_key)};
  }

  std::uint64_t opened_file_count = 0;  // By the last read.

 private:
  std::vector<std::shared_ptr<MemoryFile>> files_;
};

TEST_F(DailyFilesTest, LatestRowOpensOneFile) {
  ReadCommand command = make_partition_command(get_day_key(day_count - 1));
  command.is_reversed = true;
  command.row_limit = 1;
  EXPECT_EQ(read_row_keys(command), std::vector{get_row_key(day_count - 1, rows_per_day - 1)});
  EXPECT_EQ(opened_file_count, 1);
}

TEST_F(DailyFilesTest, TimeRangeOpensOneFile) {
  ReadCommand command = make_partition_command(get_day_key(40));
  command.clustering_ranges = {{get_row_key(40, 3), get_row_key(40, 5)}};
  EXPECT_EQ(read_row_keys(command), (std::vector{get_row_key(40, 3), get_row_key(40, 4)}));
  EXPECT_EQ(opened_file_count, 1);
}

TEST_F(DailyFilesTest, UnboundedReadConsultsEveryFile) {
  EXPECT_EQ(read_row_keys(make_partition_command(get_day_key(40))).size(), rows_per_day);
  EXPECT_EQ(opened_file_count, day_count);
}

}  // namespace
}  // namespace tabletdb::storage
