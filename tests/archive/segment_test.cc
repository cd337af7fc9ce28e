#include "backup/stream/segment.h"

#include <gmock/gmock.h>

#include "backup/stream/stream_reader.h"
#include "model/paxos_state.h"
#include "tests/support/test_table.h"

namespace tabletdb::backup {
namespace {

using test::require;

WallTime make_time(std::int64_t seconds) { return WallTime(std::chrono::seconds(seconds)); }

TEST(SegmentTest, KeepsTheTimeAndTheTableOfEachWrite) {
  const std::vector<ArchivedWrite> writes{{make_time(5), {1, 2}, false, "first"},
                                          {make_time(5), {1, 2}, false, ""},
                                          {make_time(4), {3, 4}, true, "entry"},
                                          {make_time(4), {1, 2}, false, "last"}};
  BlockBuilder builder;
  BlockCompressor compressor;
  Bytes segment;
  for (int count = 0; count < 2; ++count) {
    std::ranges::for_each(writes, [&](const ArchivedWrite& write) { builder.add_write(write); });
    segment += require(compressor.compress_block(builder.take_block()));
  }
  const auto frames = require(split_segment(segment));
  ASSERT_EQ(frames.size(), 2);
  const auto get_fields = [](const ArchivedWrite& write) {
    return std::tuple(write.arrival_time, write.table, write.is_batch_log, write.partition);
  };
  for (const BytesView frame : frames) {
    const Bytes block = require(decompress_block(frame));
    EXPECT_TRUE(std::ranges::equal(require(parse_block(block)), writes, {}, get_fields, get_fields));
  }
}

TEST(SegmentTest, NoDamagedByteChangesTheBlock) {
  BlockBuilder builder;
  builder.add_write({make_time(5), {1, 2}, false, "a partition of some length"});
  const Bytes block = builder.take_block();
  const Bytes segment = require(BlockCompressor().compress_block(block));
  for (std::size_t index = 0; index < segment.size(); ++index) {
    Bytes damaged = segment;
    damaged[index] ^= 0x10;
    const auto result =
        split_segment(damaged).and_then([](const auto& frames) { return decompress_block(frames.front()); });
    EXPECT_EQ(result.value_or(block), block) << index;
  }
  EXPECT_FALSE(split_segment(BytesView(segment).substr(0, segment.size() - 1)));
  EXPECT_FALSE(parse_block(BytesView(block).substr(0, block.size() - 1)));
}

TEST(SegmentTest, OnlyACommittedProposalIsAMutation) {
  const TableSchema schema = test::make_test_schema("keyspace", "table");
  const Proposal proposal{.ballot = 10, .write = test::make_row_write(schema, 1, 0, "value", 7)};
  const auto decode_write = [&](const Partition& partition) {
    return require(decode_mutations({.partition = encode(partition)}));
  };
  EXPECT_TRUE(decode_write(create_promise_write(proposal.write.key, 10, {})).empty());
  EXPECT_TRUE(decode_write(create_proposal_write(proposal, false)).empty());
  const auto mutations = decode_write(create_proposal_write(proposal, true));
  ASSERT_EQ(mutations.size(), 1);
  EXPECT_EQ(mutations.front().partition, proposal.write);
}

TEST(StreamReaderTest, AGapIsWhatNoCompleteCheckpointCovers) {
  const auto make_interval = [](int start, int end) {
    return TimeInterval{make_time(start), make_time(end)};
  };
  const std::vector<CheckpointName> names{{"", make_interval(10, 20)},
                                          {"", make_interval(18, 40), true},
                                          {"", make_interval(15, 25)},
                                          {"", make_interval(40, 50)}};
  EXPECT_THAT(find_gaps(names, make_interval(5, 60)),
              testing::ElementsAre(make_interval(5, 10), make_interval(25, 40), make_interval(50, 60)));
  EXPECT_THAT(find_gaps(names, make_interval(10, 25)), testing::IsEmpty());
}

}  // namespace
}  // namespace tabletdb::backup
