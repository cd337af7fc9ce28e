// The data nodes of a cluster, reduced to their load reports and their transactions in etcd. Single shard.
#pragma once

#include <deque>

#include "balancer/cluster_loads.h"
#include "topology/catalog.h"
#include "topology/topology_watcher.h"

namespace tabletdb::scale_benchmark {

inline constexpr ShardIndex shard_count = 16;
inline constexpr std::uint32_t replication_factor = 3;
inline constexpr std::uint32_t tablets_per_table = 32768;

[[nodiscard]] topology::NodeRecord create_node_record(std::size_t index, Random& random);
// The size with which the tables fill the nodes to 90%.
[[nodiscard]] double compute_mean_tablet_bytes(std::size_t node_count, std::size_t table_count);

// What one shard needs to follow and change the records.
struct MetadataShard {
  Runtime& runtime;
  std::unique_ptr<topology::MetadataStore> store;
  topology::TopologyView view;
  topology::Catalog catalog{runtime, *store, view};
  topology::TopologyWatcher watcher{runtime, *store, {{&runtime.executor, &view}}};
};

// The reports of all shards. Tablet sizes are between 2/3 and 4/3 of `mean_tablet_bytes`.
Task<balancer::ClusterLoads> report_loads(const topology::Topology& topology, double mean_tablet_bytes,
                                          TimePoint now);

struct MoveCounts {
  std::size_t move_count = 0;
  std::size_t repeated_move_count = 0;  // Of a replica that had moved before.
};

// Commits each move as soon as the watch delivers it, in its own transaction, as its source would.
class MoveCommitter {
 public:
  explicit MoveCommitter(MetadataShard& shard);
  Task<> close() { return tasks_.close(); }

  // Of the moves that have started since the last call.
  [[nodiscard]] MoveCounts take_counts() { return std::exchange(counts_, {}); }

 private:
  Task<> commit_moves();

  MetadataShard& shard_;
  std::deque<topology::TabletPointer> moving_tablets_;
  MoveCounts counts_;
  topology::TopologyView::Subscription subscription_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::scale_benchmark
