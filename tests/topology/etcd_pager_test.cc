#include "topology/etcd/etcd_pager.h"

#include <gtest/gtest.h>

#include "runtime/random.h"
#include "topology/metadata_keys.h"

namespace tabletdb::topology::etcd {
namespace {

struct ListingCost {
  std::size_t request_count = 0;
  std::size_t visited_key_count = 0;
};

// Serves the requests as etcd does, and expects each entry exactly once.
ListingCost measure_listing(std::vector<KeyValue> entries) {
  std::ranges::sort(entries, {}, &KeyValue::key);
  ListingCost cost;
  Pager pager{std::string(watched_prefix)};
  auto next = entries.begin();
  for (bool has_more = true; has_more; ++cost.request_count) {
    const RangeRequest& request = pager.get_request();
    EXPECT_EQ(std::ranges::lower_bound(entries, request.key, {}, &KeyValue::key), next);
    const std::size_t count = std::ranges::lower_bound(entries, request.range_end, {}, &KeyValue::key) - next;
    cost.visited_key_count += count;
    const std::span page(next, std::min(count, request.limit));
    std::size_t byte_count = 0;
    for (const KeyValue& entry : page) {
      byte_count += entry.key.size() + entry.value->size();
    }
    if (byte_count > 4 * mebibyte) {
      has_more = pager.reduce_limit();
    } else {
      next += std::ssize(page);
      has_more = pager.advance_past({7, {page.begin(), page.end()}, page.size() < count});
    }
  }
  EXPECT_EQ(next, entries.end());
  return cost;
}

std::vector<KeyValue> make_tablet_entries(std::size_t table_count, std::uint8_t depth) {
  Random random(1);
  std::vector<KeyValue> entries;
  for (std::size_t table_index = 0; table_index < table_count; ++table_index) {
    const TableId table = TableId::generate(random);
    for (std::uint64_t index = 0; index >> depth == 0; ++index) {
      entries.push_back({format_tablet_key(table, {depth, index}), "record"});
    }
  }
  return entries;
}

// Ranges that all end at the end of the prefix visit each of these keys 33 times.
TEST(EtcdPagerTest, EtcdVisitsEachKeyAFewTimes) {
  constexpr std::size_t key_count = 1 << 18;
  EXPECT_LT(measure_listing(make_tablet_entries(1, 18)).visited_key_count, 14 * key_count);
  EXPECT_LT(measure_listing(make_tablet_entries(8, 15)).visited_key_count, 14 * key_count);
}

TEST(EtcdPagerTest, ASmallListingTakesOneRequest) {
  EXPECT_EQ(measure_listing({}).request_count, 1);
  EXPECT_EQ(measure_listing(make_tablet_entries(2, 7)).request_count, 1);
}

TEST(EtcdPagerTest, PagesGrowAgainAfterLargeRecords) {
  std::vector<KeyValue> entries = make_tablet_entries(1, 14);
  for (int index = 0; index < 100; ++index) {
    entries.push_back({format_key(table_prefix, index), Bytes(100 * kibibyte, 'v')});
  }
  EXPECT_LT(measure_listing(std::move(entries)).request_count, 30);
}

}  // namespace
}  // namespace tabletdb::topology::etcd
