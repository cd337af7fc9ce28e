// A statement record is bounded, and forgets no conflict when it merges changes.
#include "cql/execution/statement_order.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace tabletdb::cql {
namespace {

// Each statement has its own connection, which is older than all changes.
StatementOrder build_order(Timestamp timestamp, const std::vector<std::string>& properties,
                           std::string host = "a", std::optional<Challenge> challenge = std::nullopt) {
  return {{.copy_behavior = CopyBehavior::shared_timestamp},
          {.request = {static_cast<std::uint64_t>(timestamp), 1},
           .max_send_time = WallTime(WallTime::duration(timestamp)),
           .client_host = std::move(host),
           .client_timestamp = timestamp},
          properties,
          std::move(challenge)};
}

TEST(StatementRecord, KeepsEveryConflictWithinItsSizeLimit) {
  topology::StatementRecord record;
  build_order(1, {}).add_to_record(record, true);
  const auto list_properties = [](int index) {
    std::vector<std::string> properties;
    for (int column = 0; column < (index % 50 == 0 ? 3000 : 100); ++column) {
      properties.push_back(fmt::format("{} {}", index, column));
    }
    return properties;
  };
  for (int index = 1; index < 300; ++index) {
    const StatementOrder order = build_order(10 * index, list_properties(index));
    ASSERT_EQ(order.check_record(record, true).verdict, OrderVerdict::ordered);
    order.add_to_record(record, true);
    ASSERT_LT(encode(record).size(), 64 * kibibyte);
  }
  for (int index = 1; index < 300; ++index) {
    const StatementOrder earlier = build_order((10 * index) - 1, {fmt::format("{} 7", index)});
    EXPECT_EQ(earlier.check_record(record, true).verdict, OrderVerdict::unproven) << index;
  }
}

TEST(StatementRecord, TimestampsOfDifferentHostsProveNothing) {
  topology::StatementRecord record;
  build_order(1, {}, "a").add_to_record(record, true);
  EXPECT_EQ(build_order(2, {}, "a").check_record(record, true).verdict, OrderVerdict::ordered);
  EXPECT_EQ(build_order(2, {}, "b").check_record(record, true).verdict, OrderVerdict::unproven);
}

TEST(StatementRecord, EarlierChallengeDoesNotAdmitTheCopyOfARemovalWithoutEffect) {
  const auto build_removal = [](Timestamp timestamp, std::optional<Challenge> challenge = std::nullopt) {
    return StatementOrder({.copy_behavior = CopyBehavior::new_timestamp},
                          {.request = {static_cast<std::uint64_t>(timestamp), 1},
                           .max_send_time = WallTime(WallTime::duration(timestamp)),
                           .client_host = "a",
                           .client_timestamp = timestamp,
                           .kind = topology::ChangeKind::removal},
                          {}, std::move(challenge));
  };
  topology::StatementRecord record;
  build_removal(10).add_to_record(record, true);
  const StatementOrder challenged = build_removal(20);
  const Challenge challenge =
      challenged.build_challenge("key", challenged.check_record(record, true), WallTime(25us));
  EXPECT_EQ(build_removal(31, challenge).check_record(record, true).verdict, OrderVerdict::ordered);
  build_removal(30).add_to_record(record, false);
  EXPECT_EQ(build_removal(31, challenge).check_record(record, true).verdict, OrderVerdict::unproven);
}

TEST(StatementRecord, RefusesTheAnswerOfACopyWhoseIdIsEvicted) {
  topology::StatementRecord record;
  for (Timestamp timestamp = 1; timestamp < 300; ++timestamp) {
    build_order(timestamp, {}).add_to_record(record, true);
  }
  const StatementOrder copy = build_order(1, {});
  const OrderCheck check = copy.check_record(record, true);
  ASSERT_EQ(check.verdict, OrderVerdict::unproven);
  const Challenge challenge = copy.build_challenge("key", check, WallTime(1s));
  EXPECT_EQ(build_order(1, {}, "a", challenge).check_record(record, true).verdict, OrderVerdict::copy);
}

}  // namespace
}  // namespace tabletdb::cql
