// Every page of a partition repeats its static cells, which must not displace the rows.

#include "tests/sstable/stream_fixture.h"

namespace tabletdb::storage {
namespace {

using LargeStaticCellTest = StreamFixture;

TEST_F(LargeStaticCellTest, PageEndsAfterThePartitionAndNotAfterItsFirstRow) {
  Partition partition{.static_cells = {{{}, CellKind::value, {1}, "", Bytes(100 * kibibyte, 's')}}};
  for (std::size_t index = 0; index < 1000; ++index) {
    partition.rows.push_back({make_big_endian(index), {1}});
  }
  const auto memtable = std::make_shared<Memtable>();
  for (const Token token : {2, 1}) {
    partition.key = {token, "key"};
    memtable->apply(partition);
  }
  const ReadCommand command{.byte_limit = 64 * kibibyte};
  const ReadResult page = read_page(*memtable->create_stream(command), command).value();
  EXPECT_TRUE(page.partitions == std::vector{partition});
  EXPECT_EQ(page.stopped_at, (ReadPosition{1, "key"}));
}

}  // namespace
}  // namespace tabletdb::storage
