// A page ends after a bounded amount of data that tombstones hide.

#include "storage/read/file_merge.h"
#include "tests/sstable/stream_fixture.h"

namespace tabletdb::storage {
namespace {

using HiddenRowsTest = StreamFixture;

TEST_F(HiddenRowsTest, PagesAreBoundedAndReachTheLiveRow) {
  PartitionChunk chunk;
  Partition row_deletions;
  const Cell cell{{}, CellKind::value, {1}, "", RandomSource(1).draw_bytes(mebibyte)};
  for (std::size_t index = 0; index < 48; ++index) {
    chunk.partition.rows.push_back({.clustering_key = make_big_endian(index), .cells = {cell}});
    row_deletions.rows.push_back({.clustering_key = make_big_endian(index), .deletion = {2}});
  }
  const Row live_row{"live", {3}};
  chunk.partition.rows.push_back(live_row);
  const auto file = write_memory_file({&chunk, 1});
  for (const Partition& deletion :
       {Partition{.deletion = {2}}, Partition{.range_tombstones = {{{}, {2}}}}, row_deletions}) {
    const auto memtable = std::make_shared<Memtable>();
    memtable->apply(deletion);
    Partition merged;
    ReadCommand command;
    do {
      std::vector<std::unique_ptr<PartitionStream>> sources;
      sources.push_back(memtable->create_stream(command));
      const auto stream = merge_files(reader, list_source_files({file}), command, std::move(sources));
      const ReadResult page = read_page(*stream, command).value();
      ASSERT_LT(std::exchange(file->read_bytes, 0), 24 * mebibyte);
      merge_partition(merged, page.partitions.at(0));
      command.resume_after = page.stopped_at;
    } while (command.resume_after && command.resume_after->clustering_bound);
    remove_dead_data(merged, {});
    EXPECT_EQ(merged.rows, std::vector{live_row});
  }
}

}  // namespace
}  // namespace tabletdb::storage
