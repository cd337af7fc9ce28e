// Each kind of wrong answer is reported under its promise, and each permitted one is accepted.
#include "tests/cluster_simulator/history.h"

#include <gtest/gtest.h>

#include "tests/cluster_simulator/truncation_history.h"

namespace tabletdb::simulator {
namespace {

constexpr WallSeconds start_time{1000s};
constexpr CellId cell{.key = 1, .position = 3, .column = 1};

class History : public testing::Test {
 protected:
  WriteRecord& add_write(Timestamp timestamp, WriteOutcome outcome = WriteOutcome::acknowledged) {
    return history.add_write({.key = cell.key,
                              .positions = {cell.position, cell.position},
                              .column_mask = 1U << cell.column,
                              .timestamp = timestamp,
                              .value_bytes = 8,
                              .outcome = outcome,
                              .durable_sequence = outcome == WriteOutcome::acknowledged ? 1 : UINT64_MAX,
                              .end_time = start_time});
  }
  WriteRecord& add_deletion(Timestamp timestamp, WriteOutcome outcome = WriteOutcome::acknowledged) {
    WriteRecord& deletion = add_write(timestamp, outcome);
    deletion.is_deletion = true;
    deletion.dead_time = start_time;
    return deletion;
  }
  static ReadRecord make_read(const WriteRecord* returned) {
    ReadRecord read{.keys = {cell.key},
                    .start_sequence = 10,
                    .start_time = start_time + 60s,
                    .end_time = start_time + 60s};
    if (returned != nullptr) {
      read.cells[cell] = {returned->timestamp, generate_value(*returned, cell.column)};
    }
    return read;
  }
  std::string check_read(const ReadRecord& read) {
    return history.check_read(read, "P2").value_or(Violation()).promise;
  }
  std::string check_read(const WriteRecord* returned) { return check_read(make_read(returned)); }

  TableHistory history;
};

TEST_F(History, RequiresTheNewestWriteAcknowledgedBeforeTheRead) {
  const WriteRecord& older = add_write(1);
  WriteRecord& newer = add_write(2);
  EXPECT_EQ(check_read(&newer), "");
  EXPECT_EQ(check_read(&older), "P2");
  EXPECT_EQ(check_read(nullptr), "P2");
  newer.durable_sequence = 11;
  EXPECT_EQ(check_read(&older), "");
}

TEST_F(History, AcceptsAnUnknownOutcomeUntilAReadHasReturnedIt) {
  const WriteRecord& unknown = add_write(1, WriteOutcome::unknown);
  EXPECT_EQ(check_read(&unknown), "");
  EXPECT_EQ(check_read(nullptr), "");
  history.mark_durable(make_read(&unknown), 5);
  EXPECT_EQ(check_read(nullptr), "P2");
}

TEST_F(History, AcceptsAnUnknownDeletionUntilAReadHasShownIt) {
  WriteRecord& write = add_write(1);
  write.end_time = start_time;
  add_deletion(2, WriteOutcome::unknown);
  EXPECT_EQ(check_read(&write), "");
  EXPECT_EQ(check_read(nullptr), "");
  history.mark_durable(make_read(nullptr), 5);
  EXPECT_EQ(check_read(&write), "deleted data never returns");
}

TEST_F(History, RefusesRejectedChangedAndUnrequestedValues) {
  EXPECT_EQ(check_read(&add_write(2, WriteOutcome::rejected)), "only written values");
  ReadRecord read = make_read(&add_write(1));
  read.positions = {0, 2};
  EXPECT_EQ(check_read(read), "only written values");
  read.positions = {};
  read.cells[cell].value[0] ^= 1;
  EXPECT_EQ(check_read(read), "only written values");
}

TEST_F(History, DeletionHidesOlderWritesHoweverLateTheyWereSent) {
  WriteRecord& write = add_write(1);
  add_deletion(2, WriteOutcome::rejected);
  EXPECT_EQ(check_read(nullptr), "P2");
  add_deletion(3);
  EXPECT_EQ(check_read(nullptr), "");
  write.end_time = start_time + 8s;
  EXPECT_EQ(check_read(&write), "deleted data never returns");
  write.end_time = start_time + 59s;
  EXPECT_EQ(check_read(&write), "deleted data never returns");
}

TEST_F(History, ExpiryIsExactUpToTheClockOffset) {
  WriteRecord& write = add_write(1);
  write.dead_time = start_time + 58s;
  EXPECT_EQ(check_read(&write), "expired data never returns");
  write.dead_time = start_time + 62s;
  EXPECT_EQ(check_read(&write), "");
  EXPECT_EQ(check_read(nullptr), "");
  write.dead_time = start_time + 63s;
  EXPECT_EQ(check_read(nullptr), "P2");
}

TEST(TruncationHistory, AllowsOneErasureForEachTruncation) {
  const auto is_valid = [](TickInterval truncation, TickInterval write, TickInterval read, bool is_found) {
    TruncationHistory history;
    while (history.advance_tick() < 20) {
    }
    history.add_truncation(truncation);
    history.add_read({1, 2}, {7, 8}, false);
    history.add_read(write, read, is_found);
    return !history.find_violation();
  };
  EXPECT_TRUE(is_valid({3}, {9, 10}, {11, 12}, true));
  EXPECT_TRUE(is_valid({3}, {4, 5}, {11, 12}, false));
  EXPECT_FALSE(is_valid({3}, {9, 10}, {11, 12}, false));
  EXPECT_FALSE(is_valid({3}, {1, 2}, {11, 12}, true));
  EXPECT_FALSE(is_valid({3, 4}, {5, 6}, {11, 12}, false));
  EXPECT_FALSE(is_valid({13}, {9, 10}, {11, 12}, true));
}

}  // namespace
}  // namespace tabletdb::simulator
