#include "tests/cluster_simulator/transaction_history.h"

#include <gmock/gmock.h>

namespace tabletdb::simulator {
namespace {

using testing::HasSubstr;
using testing::Optional;

class Transactions : public testing::Test {
 protected:
  TransactionHistory history;
  const TransactionHistory::OperationId operation = history.begin_operation();
  const RowVersion version = history.add_write(operation, {}, 0, false);
  const PartitionState state{{0, version}};
};

TEST_F(Transactions, TwoWritesOnOneStateAreRejected) {
  const auto other = history.begin_operation();
  EXPECT_EQ(history.complete_transaction(operation, {}, version), std::nullopt);
  EXPECT_THAT(history.complete_transaction(other, {}, history.add_write(other, {}, 1, false)),
              Optional(HasSubstr("both have the sequence number 1")));
}

TEST_F(Transactions, StaleReadIsRejectedUnlessItIsConcurrent) {
  const auto concurrent = history.begin_operation();
  EXPECT_EQ(history.complete_transaction(operation, {}, version), std::nullopt);
  EXPECT_EQ(history.complete_serial_read(concurrent, {}), std::nullopt);
  EXPECT_THAT(history.complete_plain_read(history.begin_operation(), {}), Optional(HasSubstr("was visible")));
}

TEST_F(Transactions, RepeatedEffectIsRejected) {
  EXPECT_THAT(history.complete_transaction(operation, state, history.add_write(operation, state, 0, false)),
              Optional(HasSubstr("have both taken effect")));
}

TEST_F(Transactions, PartOfAStateIsRejected) {
  const auto next = history.begin_operation();
  const PartitionState part{{1, history.add_write(next, state, 1, false)}};
  EXPECT_THAT(history.complete_serial_read(history.begin_operation(), part),
              Optional(HasSubstr("rows of another state")));
}

TEST_F(Transactions, EffectAfterARefusalIsRejected) {
  EXPECT_EQ(history.fail_transaction(operation, /*may_be_applied=*/false), std::nullopt);
  EXPECT_THAT(history.complete_serial_read(history.begin_operation(), state),
              Optional(HasSubstr("had learned")));
}

TEST_F(Transactions, EffectAfterASerialReadThatFollowedTheTimeoutIsRejected) {
  EXPECT_EQ(history.fail_transaction(operation, /*may_be_applied=*/true), std::nullopt);
  EXPECT_EQ(history.complete_serial_read(history.begin_operation(), {}), std::nullopt);
  EXPECT_THAT(history.complete_serial_read(history.begin_operation(), state),
              Optional(HasSubstr("had learned")));
}

}  // namespace
}  // namespace tabletdb::simulator
