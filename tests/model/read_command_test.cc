#include "model/read_command.h"

#include "tests/model/random_partition.h"

namespace tabletdb {
namespace {

TEST(ReadPositionTest, OrdersPositionsInBothDirections) {
  for (const bool is_reversed : {false, true}) {
    const std::vector<ReadPosition> positions = {
        {-1},
        get_position_after_row({1, "a"}, is_reversed ? "y" : "x", is_reversed),
        get_position_after_row({1, "a"}, is_reversed ? "x" : "y", is_reversed),
        {1, "a"},
        {1, "\x80", "m"},
        {1},
        {2, "a", "m"},
    };
    for (std::size_t left = 0; left < positions.size(); ++left) {
      for (std::size_t right = 0; right < positions.size(); ++right) {
        EXPECT_EQ(is_before(positions[left], positions[right], is_reversed), left < right)
            << left << ' ' << right;
      }
    }
  }
}

TEST(ReadCommandTest, StartTokenFollowsResumePosition) {
  EXPECT_EQ((ReadCommand{.first_token = 5}).get_start_token(), 5);
  EXPECT_EQ((ReadCommand{.first_token = 5, .resume_after = ReadPosition{2}}).get_start_token(), 5);
  EXPECT_EQ((ReadCommand{.first_token = 5, .resume_after = ReadPosition{7}}).get_start_token(), 8);
  EXPECT_EQ((ReadCommand{.first_token = 5, .resume_after = ReadPosition{7, "key"}}).get_start_token(), 7);
}

TEST(ReadResultTest, TruncationKeepsExactlyWhatPrecedesPosition) {
  const Row low{"b", {9}};
  const Row high{"d", {9}};
  const Partition first{{1, "a"}, {}, {}, {{{"a", "e"}, {1}}}, {low, high}};
  const Partition second{.key = {1, "b"}, .rows = {low}};
  const Partition third{.key = {2, "a"}, .rows = {low}};
  const auto truncate_at = [&](const ReadPosition& position, bool is_reversed) {
    ReadResult result{{first, second, third}};
    truncate_result(result, position, is_reversed);
    EXPECT_EQ(result.stopped_at, position);
    return result.partitions;
  };
  using Partitions = std::vector<Partition>;
  EXPECT_EQ(truncate_at({0}, false), Partitions{});
  EXPECT_EQ(truncate_at({1}, false), (Partitions{first, second}));
  EXPECT_EQ(truncate_at({1, "a"}, false), Partitions{first});
  EXPECT_EQ(truncate_at({1, "b", "b"}, false), Partitions{first});
  EXPECT_EQ(truncate_at({1, "b", "b"}, true), (Partitions{first, second}));
  EXPECT_EQ(truncate_at({1, "a", "c"}, false), (Partitions{{first.key, {}, {}, {{{"a", "c"}, {1}}}, {low}}}));
  EXPECT_EQ(truncate_at({1, "a", "c"}, true), (Partitions{{first.key, {}, {}, {{{"c", "e"}, {1}}}, {high}}}));
}

}  // namespace
}  // namespace tabletdb
