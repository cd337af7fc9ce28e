#include "tests/replica/scenario.h"

#include <set>

#include "topology/placement.h"

namespace tabletdb::test {

namespace {

using ReplicaSet = std::set<std::pair<IncarnationId, TabletRange>>;

std::vector<server::Shard*> list_shards(SimulatedCluster& cluster, std::size_t node_index) {
  const auto topology = cluster.get_shard(node_index).view.get_snapshot();
  std::vector<server::Shard*> shards;
  for (ShardIndex index = 0; index < topology->find_node(cluster.get_node_id(node_index))->shard_count;
       ++index) {
    shards.push_back(&cluster.get_shard(node_index, index));
  }
  return shards;
}

ReplicaSet list_expected_replicas(const server::Shard& shard) {
  const ShardAddress& address = shard.rpc->get_local_address();
  ReplicaSet replicas;
  for (const auto& [id, table] : shard.view.get_snapshot()->get_tables()) {
    for (const topology::TabletPointer& tablet : shard.view.get_snapshot()->list_tablets(id)) {
      for (const topology::ReplicaLocation& location : tablet->replicas) {
        if (location.node == address.node && location.shard == address.shard) {
          replicas.emplace(location.incarnation, tablet->range);
        }
      }
    }
  }
  return replicas;
}

testing::AssertionResult is_node_clean(SimulatedCluster& cluster, std::size_t node_index) {
  std::size_t live_file_count = 0;
  for (const server::Shard* shard : list_shards(cluster, node_index)) {
    ReplicaSet replicas;
    for (const auto& replica : shard->storage->list_replicas()) {
      replicas.emplace(replica->get_descriptor().incarnation, replica->get_descriptor().range);
      live_file_count += replica->get_file_count();
    }
    if (shard->replicas->get_status().rebuild_count > 0) {
      return testing::AssertionFailure() << "node " << node_index << " is rebuilding";
    }
    if (const ReplicaSet expected = list_expected_replicas(*shard); replicas != expected) {
      return testing::AssertionFailure()
             << "the " << replicas.size() << " replicas of shard " << shard->index << " of node "
             << node_index << " differ from the " << expected.size() << " in the records";
    }
  }
  if (const std::size_t file_count = list_sstables(cluster, node_index).size();
      file_count != live_file_count) {
    return testing::AssertionFailure() << "node " << node_index << " has " << file_count
                                       << " files, of which " << live_file_count << " are live";
  }
  return testing::AssertionSuccess();
}

}  // namespace

TableOptions make_table_options() { return {.target_tablet_bytes = 1024 * gibibyte}; }

testing::AssertionResult poll_until(SimulatedCluster& cluster,
                                    const std::function<testing::AssertionResult()>& check,
                                    Duration timeout) {
  const Clock& clock = cluster.get_simulation().get_executor();
  for (const TimePoint deadline = clock.get_time() + timeout;; cluster.get_simulation().run_for(20ms)) {
    if (testing::AssertionResult result = check(); result || clock.get_time() >= deadline) {
      return result;
    }
  }
}

testing::AssertionResult run_until_clean(SimulatedCluster& cluster) {
  if (!cluster.run_until_converged()) {
    return testing::AssertionFailure() << "the cluster did not settle";
  }
  return poll_until(cluster, [&] {
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
      if (testing::AssertionResult result = is_node_clean(cluster, index); !result) {
        return result;
      }
    }
    return testing::AssertionSuccess();
  });
}

testing::AssertionResult run_until_held(SimulatedCluster& cluster, server::Shard& shard,
                                        const std::string& sync_point) {
  const auto is_held = [&] { return shard.runtime.sync_points.get_held_count(sync_point) > 0; };
  return testing::AssertionResult(cluster.get_simulation().run_until(is_held))
         << "waiting for " << sync_point;
}

std::vector<std::string> list_sstables(SimulatedCluster& cluster, std::size_t node_index) {
  auto paths = cluster.get_disk(node_index).list_files(std::string(SimulatedCluster::data_directory));
  std::erase_if(paths, [](const std::string& path) { return !path.contains(".sst"); });
  return paths;
}

std::optional<replica::MoveReport> find_move_report(server::Shard& source, MoveId move) {
  const std::vector<replica::MoveReport> reports = source.replicas->get_status().moves;
  const auto found = std::ranges::find(reports, move, &replica::MoveReport::id);
  return found == reports.end() ? std::nullopt : std::optional(*found);
}

replica::MoveReport run_until_ended(SimulatedCluster& cluster, server::Shard& source, MoveId move,
                                    Duration timeout) {
  const auto has_ended = [&] {
    const auto report = find_move_report(source, move);
    return testing::AssertionResult(report && report->stage >= replica::MoveStage::done);
  };
  if (!poll_until(cluster, has_ended, timeout)) {
    abort_test(Error{.message = fmt::format("move {} did not end", move)});
  }
  return *find_move_report(source, move);
}

void flush_table(SimulatedCluster& cluster, TableId table) {
  cluster.get_simulation().run_for(20ms);  // Writes beyond the quorum are still in flight.
  for (const topology::TabletRecord& tablet : cluster.list_tablets(table)) {
    for (const topology::ReplicaLocation& location : tablet.replicas) {
      server::Shard& shard = cluster.get_shard(location);
      const auto replica = shard.storage->find_replica(location.incarnation, tablet.range.get_first_token());
      require(cluster.run_on_shard(shard, [&](server::Shard&) { return replica->flush({}); }));
    }
  }
}

void replace_slot(SimulatedCluster& cluster, topology::TabletRecord& tablet, std::size_t slot,
                  std::size_t node_index, ShardIndex shard_index) {
  tablet.move.reset();
  tablet.replicas[slot] = {.node = cluster.get_node_id(node_index),
                           .shard = shard_index,
                           .incarnation = IncarnationId::generate(cluster.get_simulation().get_random()),
                           .role = topology::ReplicaRole::rebuilding};
}

std::optional<topology::TabletChange> make_merge(const topology::TabletRecord& lower,
                                                 const topology::TabletRecord& upper) {
  return topology::merge_tablets(lower, upper).transform([&](const topology::TabletRecord& parent) {
    return topology::TabletChange{lower, {parent}, upper};
  });
}

testing::AssertionResult run_until_merged(SimulatedCluster& cluster, TableId table) {
  // A shard whose view lags behind the merge also looks clean.
  for (const topology::TabletRecord& tablet : cluster.list_tablets(table)) {
    for (const topology::ReplicaLocation& location : tablet.replicas) {
      const topology::TopologyView& view = cluster.get_shard(location).view;
      std::ignore = cluster.get_simulation().run_until([&] {
        return view.get_snapshot()->find_tablet(table, tablet.range.get_first_token())->version >=
               tablet.version;
      });
    }
  }
  const testing::AssertionResult result = run_until_clean(cluster);
  for (const topology::TabletRecord& tablet : cluster.list_tablets(table)) {
    topology::TabletChange change{tablet, {tablet}};
    for (topology::ReplicaLocation& location : change.replacements[0].replicas) {
      location.merged_incarnation.reset();
    }
    std::ignore =
        cluster.run([&](server::Shard& shard) { return shard.catalog->change_tablets({change}, {}); });
  }
  return result;
}

std::vector<MovePoint> list_move_points() {
  return {{"replica.move.before_begin"},
          {"replica.transfer.source.before_read_file"},
          {"replica.transfer.before_write"},
          {"replica.transfer.before_attach"},
          {"replica.transfer.before_memtables"},
          {"replica.incoming.before_request_handoff"},
          {"replica.move.before_handoff"},
          {"replica.move.before_last_forward", true},
          {"replica.incoming.before_forward", true},
          {"replica.move.before_commit", true}};
}

Scenario::Scenario(ScenarioOptions options)
    : cluster({.seed = options.seed,
               .node_count = options.replication_factor + 2,
               .disk_capacity_bytes = options.disk_capacity_bytes}),
      schema(cluster.create_table("moving", options.replication_factor, 1, make_table_options())),
      origin(read_tablet().replicas[0]),
      source_node(cluster.get_node_index(origin.node)),
      destination_node(find_unused_node(0)),
      client_node(find_unused_node(destination_node + 1)),
      workload(cluster, get_client(), schema) {
  for (int file = 0; file < 2; ++file) {
    workload.write_rows(100);
    flush_table(cluster, schema.id);
  }
  workload.write_rows(50);
}

std::size_t Scenario::find_unused_node(std::size_t first_index) {
  const topology::TabletRecord tablet = read_tablet();
  while (std::ranges::contains(tablet.replicas, cluster.get_node_id(first_index),
                               &topology::ReplicaLocation::node)) {
    ++first_index;
  }
  return first_index;
}

server::Shard& Scenario::get_shard(const MovePoint& point) {
  return point.is_at_destination() ? get_destination() : get_source();
}

topology::TabletRecord Scenario::read_tablet() { return cluster.list_tablets(schema.id).at(0); }

std::shared_ptr<storage::TabletReplica> Scenario::find_replica(const topology::ReplicaLocation& location,
                                                               Token token) {
  return cluster.get_shard(location).storage->find_replica(location.incarnation, token);
}

// Through the client's node only, so that the source and the destination learn of it from their watches.
void Scenario::update_tablet(const std::function<void(topology::TabletRecord&)>& update) {
  require(cluster.run_on_shard(get_client(), [&](server::Shard& shard) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await shard.catalog->refresh({}));
    const topology::TabletRecord tablet = *shard.view.get_snapshot()->find_tablet(schema.id, min_token);
    std::vector<topology::TabletChange> changes = {{tablet, {tablet}}};
    update(changes[0].replacements[0]);
    co_return co_await shard.catalog->change_tablets(std::move(changes), {});
  }));
}

MoveId Scenario::begin_move() {
  return cluster.begin_move(schema.id, {}, 0, destination_node, destination_shard);
}

MoveId Scenario::hold_move(const MovePoint& point) {
  get_shard(point).runtime.sync_points.hold(point.name);
  const MoveId move = begin_move();
  EXPECT_TRUE(run_until_held(cluster, get_shard(point), point.name));
  return move;
}

void Scenario::verify() {
  workload.stop();
  ASSERT_TRUE(run_until_clean(cluster));
  workload.verify_table();
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    if (index != client_node) {
      cluster.restart_node(index);
    }
  }
  ASSERT_TRUE(run_until_clean(cluster));
  workload.verify_table();
}

Result<messages::ReadResponse> Scenario::read_replica(const topology::ReplicaLocation& location,
                                                      topology::RecordVersion version, Duration timeout) {
  return call(location, messages::ReadRequest{{location.incarnation, version}, {.table = schema.id}},
              timeout);
}

Result<messages::WriteResponse> Scenario::raise_fence(const topology::TabletRecord& tablet) {
  return call(
      tablet.replicas[0],
      messages::FenceRequest{schema.id, {tablet.replicas[0].incarnation, tablet.version}, tablet.range});
}

}  // namespace tabletdb::test
