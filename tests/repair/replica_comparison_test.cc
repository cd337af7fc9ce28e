#include "replica/sync/replica_comparison.h"

#include "tests/repair/tablet_fixture.h"
#include "tests/support/node_commands.h"

namespace tabletdb::test {
namespace {

constexpr Timestamp window_us = 1'000'000;
constexpr std::size_t window_count = 10;
constexpr CompactionOptions one_second_windows{CompactionStrategy::time_window, 1s};

bool covers_token(const std::vector<DirtyRange>& ranges, Token token) {
  return std::ranges::any_of(ranges, [&](const DirtyRange& range) {
    return range.first_token <= token && token <= range.last_token;
  });
}

class ComparisonTest : public TabletFixture {
 protected:
  explicit ComparisonTest(CompactionOptions compaction = one_second_windows,
                          FormatVersion version = newest_format_version)
      : TabletFixture(compaction, version) {}

  Task<std::vector<DirtyRange>> start_comparison(server::Shard& shard, topology::TabletRecord tablet) {
    const std::array slots{0UZ, 1UZ, 2UZ};
    replica::ComparisonOptions options =
        require(replica::create_comparison_options(*shard.view.get_snapshot(), tablet, slots));
    options.purge_horizon = limits.purge_horizon;
    replica::ComparisonProgress progress;
    require(co_await replica::compare_replicas(shard.runtime, shard.coordinator->get_context().rpc, options,
                                               progress));
    co_return progress.differing_ranges.ranges;
  }

  std::vector<DirtyRange> compare_replicas() {
    return cluster.run(
        [this, tablet = get_tablet()](server::Shard& shard) { return start_comparison(shard, tablet); });
  }

  void compact_replica(std::size_t slot) {
    flush_replica(slot);
    const auto replica = get_replica(slot);
    replica->get_compactions().request_major();
    ASSERT_TRUE(
        cluster.get_simulation().run_until([&] { return !replica->get_compactions().is_major_pending(); }));
  }

  // One row for each of `key_count` partitions in each window.
  std::vector<Partition> create_window_rows(std::int64_t key_count, std::size_t value_bytes) {
    std::vector<Partition> rows;
    for (std::int64_t window = 0; std::cmp_less(window, window_count); ++window) {
      for (std::int64_t key = 0; key < key_count; ++key) {
        rows.push_back(
            make_row_write(schema, key, window, random.draw_bytes(value_bytes), (window * window_us) + key));
      }
    }
    return rows;
  }

  // Gives the replicas the same rows in different files.
  void fill_replicas(std::int64_t key_count, std::size_t value_bytes) {
    std::vector<Partition> rows = create_window_rows(key_count, value_bytes);
    for (std::size_t slot = 0; slot < 3; ++slot) {
      std::ranges::rotate(rows, rows.begin() + static_cast<std::ptrdiff_t>(random.draw_below(rows.size())));
      for (const auto part : std::views::chunk(rows, (rows.size() / (slot + 1)) + 1)) {
        write_partitions(slot, {part.begin(), part.end()});
        flush_replica(slot);
      }
    }
    cluster.get_simulation().run_for(10s);  // For the compactions.
  }

  std::uint64_t count_read_bytes() {
    return cluster.get_disk(0).get_read_bytes() + cluster.get_disk(1).get_read_bytes() +
           cluster.get_disk(2).get_read_bytes();
  }

  RandomSource random{1};
};

// The parameter is a seed, and selects the kinds of data.
class RandomComparisonTest : public ComparisonTest {
 protected:
  RandomComparisonTest() : ComparisonTest(GetParam() % 2 == 0 ? one_second_windows : CompactionOptions{}) {
    generator.timestamp_count = window_count * window_us;
    generator.key_count = has_large_partitions ? 2000 : 6;
    generator.max_row_count = has_large_partitions ? 300 : 4;
    generator.max_value_bytes = 40;
  }

  std::int64_t draw_key() {
    return static_cast<std::int64_t>(generator.draw_below(has_large_partitions ? 20 : 400));
  }

  Partition draw_insert(std::int64_t position) {
    return make_row_write(schema, draw_key(), position, generator.draw_bytes(20),
                          static_cast<Timestamp>(generator.draw_below(generator.timestamp_count)));
  }

  std::vector<Partition> draw_writes(std::size_t count) {
    std::vector<Partition> writes;
    while (writes.size() < count) {
      writes.push_back(has_only_inserts || generator.draw_chance(2)
                           ? draw_insert(next_position++)
                           : generator.draw_partition(make_partition_key(draw_key())));
    }
    return writes;
  }

  // Each replica gets the writes in its own order, some twice, and flushes and compacts at its own times.
  void write_to_all_replicas(std::vector<Partition> writes) {
    for (std::size_t slot = 0; slot < 3; ++slot) {
      std::ranges::shuffle(writes, cluster.get_simulation().get_random());
      for (const auto part : std::views::chunk(writes, 1 + generator.draw_below(writes.size()))) {
        for (int count = generator.draw_chance(8) ? 2 : 1; count > 0; --count) {
          write_partitions(slot, {part.begin(), part.end()});
          if (generator.draw_chance(2)) {
            generator.draw_chance(6) ? compact_replica(slot) : flush_replica(slot);
          }
        }
      }
    }
  }

  // By the row path.
  std::set<Token> find_differing_tokens() {
    std::map<Bytes, std::pair<Token, int>> replica_counts;
    for (std::size_t slot = 0; slot < 3; ++slot) {
      for (const Partition& partition : read_partitions(slot)) {
        if (!partition.is_empty()) {
          ++replica_counts.try_emplace(encode(partition), partition.key.token, 0).first->second.second;
        }
      }
    }
    std::set<Token> tokens;
    for (const auto& [token, replica_count] : std::views::values(replica_counts)) {
      if (replica_count < 3) {
        tokens.insert(token);
      }
    }
    return tokens;
  }

  const bool has_only_inserts = GetParam() / 2 % 3 == 0;
  const bool has_large_partitions = GetParam() / 2 % 3 == 1;
  PartitionGenerator generator{static_cast<std::uint64_t>(GetParam())};
  std::int64_t next_position = 0;
};

TEST_P(RandomComparisonTest, TheRangesCoverEveryPartitionThatDiffersByRows) {
  write_to_all_replicas(draw_writes(300));
  if (GetParam() % 4 == 3) {
    get_replica(1)->get_compactions().set_dropped_columns({ColumnId{3}});
    compact_replica(1);
  }
  std::size_t differing_count = 0;
  for (int round = 0; round < 6; ++round) {
    write_to_all_replicas(draw_writes(60));
    const std::vector<Partition> missed = draw_writes(1 + generator.draw_below(2));
    const std::size_t slot = generator.draw_below(3);
    write_partitions(slot, missed);
    if (generator.draw_chance(2)) {
      generator.draw_chance(2) ? compact_replica(slot) : flush_replica(slot);
    }
    const std::vector<DirtyRange> ranges = compare_replicas();
    // Reads hide the dropped column on one replica, which is no difference to repair.
    for (std::size_t index = 0; GetParam() % 4 == 3 && index < 3; ++index) {
      get_replica(index)->get_compactions().set_dropped_columns({ColumnId{3}});
    }
    for (const Token token : find_differing_tokens()) {
      ++differing_count;
      ASSERT_TRUE(covers_token(ranges, token)) << "round " << round << ", token " << token;
    }
    write_to_all_replicas(missed);
    // With time windows, a row whose cells are in different windows on two replicas can count as differing.
    if (has_only_inserts || schema.options.compaction.strategy != CompactionStrategy::time_window) {
      ASSERT_TRUE(compare_replicas().empty()) << "round " << round;
    }
  }
  EXPECT_GT(differing_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomComparisonTest, testing::Range(0, 36));

TEST_F(ComparisonTest, EqualReplicasWithDifferentFilesReadNothing) {
  fill_replicas(500, 200);
  const std::vector unflushed{make_row_write(schema, 1, 99, "unflushed", 5)};
  for (std::size_t slot = 0; slot < 3; ++slot) {
    write_partitions(slot, unflushed);
  }
  flush_replica(2);
  cluster.get_simulation().run_for(10s);
  const std::uint64_t initial_bytes = count_read_bytes();
  EXPECT_TRUE(compare_replicas().empty());
  EXPECT_EQ(count_read_bytes(), initial_bytes);
}

TEST_F(ComparisonTest, OneMissedRowCostsOnlyItsWindowAndGivesANarrowRange) {
  fill_replicas(2000, 500);
  for (std::size_t slot = 0; slot < 3; ++slot) {
    compact_replica(slot);
  }
  const Partition missed = make_row_write(schema, 7, 99, "missed", 2 * window_us);
  write_partitions(1, {missed});
  const std::uint64_t initial_bytes = count_read_bytes();
  const std::vector<DirtyRange> ranges = compare_replicas();
  EXPECT_LT(count_read_bytes() - initial_bytes, 3 * get_replica(0)->get_live_bytes() * 3 / 2 / window_count);
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_TRUE(covers_token(ranges, missed.key.token));
  EXPECT_LT(ranges[0].last_token - ranges[0].first_token, max_token / 200);
}

TEST_F(ComparisonTest, FindsARowThatALaterWindowReplacesBeforeTheScan) {
  fill_replicas(50, 10);
  const Partition missed = make_row_write(schema, 7, 99, "missed", 2 * window_us);
  write_partitions(1, {missed});
  SyncPoints& points = cluster.get_shard(0).runtime.sync_points;
  points.hold("replica.comparison.before_scan", SyncPoints::HoldMode::cancellable, 1);
  std::optional<std::vector<DirtyRange>> ranges;
  TaskGroup tasks(cluster.get_shard(0).runtime.executor);
  const auto compare = [&, tablet = get_tablet()]() -> Task<> {
    ranges = co_await start_comparison(cluster.get_shard(0), tablet);
  };
  tasks.spawn(compare());
  ASSERT_TRUE(cluster.get_simulation().run_until(
      [&] { return points.get_held_count("replica.comparison.before_scan") == 1; }));
  write_partitions(1, {make_row_write(schema, 7, 99, "overwrite", 5 * window_us)});
  points.release_all();
  cluster.run([&](server::Shard&) { return tasks.join(); });
  EXPECT_TRUE(covers_token(ranges.value(), missed.key.token));
}

TEST_F(ComparisonTest, TwoCopiesOfARowDoNotCancel) {
  fill_replicas(50, 10);
  const Partition missed = make_row_write(schema, 7, 99, "missed", 2 * window_us);
  for (int count = 0; count < 2; ++count) {
    write_partitions(1, {missed});
    flush_replica(1);
  }
  EXPECT_TRUE(covers_token(compare_replicas(), missed.key.token));
}

TEST_F(ComparisonTest, ATombstoneThatOneReplicaHasPurgedIsNoDifference) {
  fill_replicas(50, 10);
  limits.purge_horizon = make_time(3);
  for (std::size_t slot = 0; slot < 3; ++slot) {
    write_partitions(slot, {make_row_deletion(schema, 7, 0, {window_us / 2, make_time(2)})});
  }
  get_replica(1)->get_compactions().set_purge_horizon(limits.purge_horizon);
  compact_replica(1);
  ASSERT_GT(cluster.get_hit_counts()["storage.compaction.purged"], 0);
  EXPECT_TRUE(compare_replicas().empty());
  limits.purge_horizon = {};
  EXPECT_TRUE(covers_token(compare_replicas(), make_partition_key(7).token));
}

TEST_F(ComparisonTest, TheHalvesOfASplitHaveTheDigestsOfTheWhole) {
  fill_replicas(2000, 100);
  const topology::TabletRecord whole = get_tablet();
  const auto sum_digests = [&] {
    std::uint64_t sum = 0;
    for (const topology::TabletRecord& tablet : cluster.list_tablets(schema.id)) {
      const topology::ReplicaLocation& location = tablet.replicas[0];
      for (const storage::FileInfo& file :
           cluster.get_shard(location)
               .storage->find_replica(location.incarnation, tablet.range.get_first_token())
               ->list_files()) {
        sum += file.digest.value();
      }
    }
    return sum;
  };
  const std::uint64_t digest = sum_digests();
  cluster.begin_split(schema.id, whole.range);
  ASSERT_TRUE(cluster.run_until_converged());
  ASSERT_EQ(cluster.list_tablets(schema.id).size(), 2);
  EXPECT_EQ(sum_digests(), digest);

  // As for a caller that has not seen the split.
  const Partition missed = make_row_write(schema, 7, 99, "missed", 2 * window_us);
  topology::TabletRecord stale = whole;
  stale.version = get_tablet().version;
  const auto compare = [&](server::Shard& shard) { return start_comparison(shard, stale); };
  EXPECT_TRUE(cluster.run(compare).empty());
  write_partitions(1, {missed});
  EXPECT_TRUE(covers_token(cluster.run(compare), missed.key.token));
}

TEST_F(ComparisonTest, ACorruptReplicaDiffersEverywhere) {
  fill_replicas(50, 10);
  const auto replica = get_replica(1);
  replica->get_exporter()
      .take_snapshot(storage::FileHolder::reader)
      .value()
      .files.at(0)
      .mark_damaged({ErrorCode::corruption, "injected"});
  get_shard(1).runtime.sync_points.hold("replica.transfer.before_attach");
  EXPECT_EQ(compare_replicas(), std::vector{DirtyRange{}});
}

class UpgradedComparisonTest : public ComparisonTest {
 protected:
  UpgradedComparisonTest() : ComparisonTest(one_second_windows, 3) {}
};

TEST_F(UpgradedComparisonTest, FilesWithoutDigestsAreScanned) {
  fill_replicas(50, 10);
  EXPECT_EQ(compare_replicas(), std::vector{DirtyRange{}});

  cluster.set_binary_version(4);
  for (std::size_t node_index = 0; node_index < 3; ++node_index) {
    cluster.restart_node(node_index);
  }
  // A compaction would add digests.
  get_shard(1).runtime.sync_points.hold("storage.compaction.regular.before_publish");
  require(cluster.run(run_finalize_command));
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.get_simulation().run_for(2s);  // A late event of the watch would activate the gate again.
  // As in a node that has yet to learn of the activation.
  const Partition missed = make_row_write(schema, 7, 99, "missed", 2 * window_us);
  VersionGate& gate = get_shard(1).runtime.version_gate;
  const VersionGate active_gate = std::exchange(gate, VersionGate(VersionRange{3, 4}));
  write_partitions(1, {missed});
  flush_replica(1);
  gate = active_gate;
  ASSERT_TRUE(std::ranges::none_of(get_replica(1)->list_files(),
                                   [](const auto& file) { return file.digest.has_value(); }));
  const std::vector<DirtyRange> ranges = compare_replicas();
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_TRUE(covers_token(ranges, missed.key.token));
  EXPECT_NE(ranges[0], DirtyRange{});
}

TEST(TokenBuckets, CoverTheirIntervalWithoutGaps) {
  for (const storage::TokenInterval tokens :
       {storage::TokenInterval{}, {5, 5}, {-7, 1000}, {0, max_token}, {min_token, -3}}) {
    for (const std::size_t max_count : {2, 3, 32, 8192}) {
      const storage::TokenBuckets buckets(tokens, max_count);
      ASSERT_LE(buckets.get_count(), max_count);
      EXPECT_EQ(buckets.get_tokens(0).first, tokens.first);
      EXPECT_EQ(buckets.get_tokens(buckets.get_count() - 1).last, tokens.last);
      for (std::size_t index = 1; index < buckets.get_count(); ++index) {
        ASSERT_EQ(buckets.get_tokens(index - 1).last + 1, buckets.get_tokens(index).first);
        ASSERT_EQ(buckets.get_index(buckets.get_tokens(index).first), index);
        ASSERT_EQ(buckets.get_index(buckets.get_tokens(index - 1).last), index - 1);
      }
    }
  }
}

}  // namespace
}  // namespace tabletdb::test
