// What the catalog assumes of a MetadataStore, checked on the simulation and on a real etcd.
#include "tests/topology/store_fixture.h"

namespace tabletdb::topology {
namespace {

using test::FailsWith;
using testing::ElementsAre;
using namespace std::string_literals;

class MetadataStoreContractTest : public StoreFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override { GetParam() == "etcd" ? use_etcd(1) : use_simulation(); }

  static std::vector<KeyValue> make_entries(std::size_t first_index, std::size_t count,
                                            std::size_t value_size = 1) {
    std::vector<KeyValue> entries;
    for (std::size_t index = first_index; index < first_index + count; ++index) {
      entries.push_back({fmt::format("key/{:06}", index), Bytes(value_size, 'v')});
    }
    return entries;
  }
};
INSTANTIATE_TEST_SUITE_P(Stores, MetadataStoreContractTest, testing::Values("simulation", "etcd"),
                         [](const auto& parameter) { return parameter.param; });

TEST_P(MetadataStoreContractTest, ConditionsDistinguishAbsentEmptyAndBinaryValues) {
  const KeyValue binary{"b\0\xff"s, "\0\x80\xff\n"s};
  EXPECT_THAT(commit({binary}, {{"a", ""}}), FailsWith(ErrorCode::conflict));
  const Revision revision = commit({{"a", ""}, binary}, {{"a", std::nullopt}}).value();
  EXPECT_THAT(commit({{"a", "x"}}, {binary, {"a", std::nullopt}}), FailsWith(ErrorCode::conflict));
  EXPECT_EQ(run(store->get_value("a", {})).value(), "");
  EXPECT_EQ(run(store->get_value(binary.key, {})).value(), binary.value);
  EXPECT_EQ(commit({{"a", std::nullopt}}, {binary, {"a", ""}}).value(), revision + 1);
  EXPECT_EQ(run(store->get_value("a", {})).value(), std::nullopt);
  EXPECT_EQ(commit({{"a", std::nullopt}}).value(), revision + 1);
}

TEST_P(MetadataStoreContractTest, OneConditionCoversMoreKeysThanTheOperationLimit) {
  const auto commit_if_unchanged = [&](Revision revision) {
    return run(store->commit(
        {.changes = {{"other", "1"}}, .unchanged_prefixes = {"empty/", "key/"}, .checked_revision = revision},
        {}));
  };
  ASSERT_TRUE(commit(make_entries(0, 128)));
  Revision revision = commit(make_entries(128, 128)).value();
  for (const std::size_t index : {200, 300}) {
    EXPECT_TRUE(commit_if_unchanged(revision));
    EXPECT_TRUE(commit_if_unchanged(revision));
    const Revision next_revision = commit(make_entries(index, 1)).value();
    EXPECT_THAT(commit_if_unchanged(next_revision - 1), FailsWith(ErrorCode::conflict));
    revision = next_revision;
  }
}

TEST_P(MetadataStoreContractTest, ListsExactlyThePrefixInOrder) {
  const Revision revision = commit({{"a\xff"
                                     "b",
                                     "2"},
                                    {"a\xff", "1"},
                                    {"b", "3"},
                                    {"a", "0"}})
                                .value();
  const Listing listing = run(store->list_prefix("a\xff", {})).value();
  EXPECT_EQ(listing.revision, revision);
  EXPECT_THAT(listing.entries, ElementsAre(KeyValue("a\xff", "1"), KeyValue("a\xff"
                                                                            "b",
                                                                            "2")));
}

TEST_P(MetadataStoreContractTest, RefusesTransactionsBeyondTheLimits) {
  EXPECT_TRUE(commit(make_entries(0, 128)));
  EXPECT_TRUE(commit(make_entries(0, 128), make_entries(0, 128)));
  for (const auto& changes : {make_entries(0, 129), make_entries(0, 2, 800 * kibibyte),
                              make_entries(0, 4, mebibyte), std::vector<KeyValue>{{"a", "1"}, {"a", "2"}}}) {
    EXPECT_THAT(commit(changes), FailsWith(ErrorCode::invalid_argument));
  }
  EXPECT_THAT(commit({}, make_entries(0, 129)), FailsWith(ErrorCode::invalid_argument));
}

TEST_P(MetadataStoreContractTest, AListingOfManyPagesIsOneSnapshot) {
  constexpr std::size_t key_count = 80 * 128;
  for (std::size_t index = 0; index < key_count; index += 128) {
    ASSERT_TRUE(commit(make_entries(index, 128)));
  }
  const auto list_while_writing = [&]() -> Task<Result<Listing>> {
    TaskGroup writer(runtime->executor);
    writer.spawn([&]() -> Task<> {
      for (int count = 0; !writer.get_stop_token().stop_requested(); ++count) {
        Transaction transaction{
            .changes = {make_entries(0, 1, count)[0], make_entries(key_count - 1, 1, count)[0]}};
        EXPECT_TRUE(co_await store->commit(std::move(transaction), {}));
      }
    });
    Result<Listing> listing = co_await store->list_prefix("key/", {});
    co_await writer.close();
    co_return listing;
  };
  const Listing listing = run(list_while_writing()).value();
  ASSERT_EQ(listing.entries.size(), key_count);
  EXPECT_EQ(listing.entries.front().value, listing.entries.back().value);
}

TEST_P(MetadataStoreContractTest, ListsAndWatchesMoreThanTheMessageLimitInWholeTransactions) {
  for (std::size_t index = 0; index < 70; index += 10) {
    ASSERT_TRUE(commit(make_entries(index, 10, 90 * kibibyte)));
  }
  EXPECT_TRUE(run(store->list_prefix("key/", {})).value().entries == make_entries(0, 70, 90 * kibibyte));
  start_watch(*store, "key/", 1);
  const Watch watch = wait_for_watch(70);
  EXPECT_TRUE(watch.entries == make_entries(0, 70, 90 * kibibyte));
  for (const Listing& batch : watch.batches) {
    EXPECT_EQ(batch.entries.size() % 10, 0);
  }
}

TEST_P(MetadataStoreContractTest, AWatchDeliversPastAndNewChangesUntilItIsStopped) {
  const Revision start_revision = commit({{"key/old", "0"}}).value();
  ASSERT_TRUE(commit({{"key/a", "1"}, {"other", "2"}}));
  start_watch(*store, "key/", start_revision);
  wait_for_watch(1);
  const Revision revision =
      commit({{"key/a", std::nullopt}, {"key/b", ""}, {"key/absent", std::nullopt}}).value();
  const Watch watch = wait_for_watch(3);
  EXPECT_THAT(watch.entries,
              ElementsAre(KeyValue("key/a", "1"), KeyValue("key/a", std::nullopt), KeyValue("key/b", "")));
  EXPECT_EQ(watch.batches.back().revision, revision);
  stop_watch();
  EXPECT_EQ(wait_for_watch().error->code, ErrorCode::cancelled);
}

TEST_P(MetadataStoreContractTest, AWatchOfCompactedHistoryFailsWithNotFound) {
  ASSERT_TRUE(commit({{"key", "1"}}));
  const Revision revision = commit({{"key", "2"}}).value();
  EXPECT_TRUE(run(store->compact_history(revision, {})));
  EXPECT_TRUE(run(store->compact_history(revision - 1, {})));
  EXPECT_THAT(run(store->compact_history(revision + 1, {})), FailsWith(ErrorCode::invalid_argument));
  start_watch(*store, "key", revision - 2);
  EXPECT_EQ(wait_for_watch().error->code, ErrorCode::not_found);
}

}  // namespace
}  // namespace tabletdb::topology
