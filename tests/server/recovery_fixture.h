// A simulated cluster with one table, and the rows that it has acknowledged.
#pragma once

#include <gmock/gmock.h>

#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {

class RecoveryFixture : public testing::TestWithParam<std::uint64_t> {
 protected:
  void create_cluster(std::size_t node_count, std::uint32_t replication_factor) {
    cluster_.emplace(ClusterOptions{.seed = GetParam(), .node_count = node_count});
    table_ = cluster_->create_table("rows", replication_factor, 8);
    write_new_rows();
  }

  void write_new_rows() {
    RowMap rows;
    for (std::int64_t key = 0; key < 40; ++key) {
      rows[{key, rows_.size()}] = fmt::format("value {} of key {}", rows_.size(), key);
    }
    cluster_->write_rows(table_, rows);
    rows_.merge(rows);
  }

  void run_for(Duration duration) { cluster_->get_simulation().run_for(duration); }

  void flush_shard(std::size_t node_index, std::size_t shard_index) {
    server::Shard& shard = cluster_->get_shard(node_index, shard_index);
    for (const auto& replica : shard.storage->list_replicas()) {
      require(cluster_->run_on_shard(shard, [&](server::Shard&) { return replica->flush({}); }));
    }
  }

  void set_node_state(NodeId node, topology::NodeState state) {
    const auto set_state = [state](topology::NodeRecord& record) -> Result<> {
      record.state = state;
      return {};
    };
    require(
        cluster_->run([&](server::Shard& shard) { return shard.catalog->update_node(node, set_state, {}); }));
  }

  void crash_all_nodes() {
    for (std::size_t index = 0; index < cluster_->get_node_count(); ++index) {
      cluster_->crash_node(index);
    }
  }

  // Returns when each node serves or has failed to start.
  void restart_all_nodes() {
    const auto indexes = std::views::iota(0UZ, cluster_->get_node_count());
    for (const std::size_t index : indexes) {
      cluster_->begin_restart_node(index);
    }
    const auto has_result = [&](std::size_t index) {
      return cluster_->is_serving(index) || cluster_->get_start_error(index);
    };
    ASSERT_TRUE(
        cluster_->get_simulation().run_until([&] { return std::ranges::all_of(indexes, has_result); }, 120s));
    run_for(1s);
  }

  void expect_rows_on_every_node() {
    for (std::size_t index = 0; index < cluster_->get_node_count(); ++index) {
      if (cluster_->is_serving(index)) {
        const auto read_table = [&](server::Shard& shard) { return read_rows(shard, table_); };
        EXPECT_EQ(require(cluster_->run_on_shard(cluster_->get_shard(index, 1), read_table)), rows_) << index;
      }
    }
  }

  std::optional<SimulatedCluster> cluster_;
  TableSchema table_;
  RowMap rows_;
};

template <typename T>
std::string get_error_message(const Result<T>& result) {
  return result ? "" : result.error().message;
}

}  // namespace tabletdb::test
