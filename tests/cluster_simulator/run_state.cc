#include "tests/cluster_simulator/run_state.h"

namespace tabletdb::simulator {

RunState::RunState(Configuration initial_configuration)
    : configuration(std::move(initial_configuration)),
      random(~configuration.cluster.seed),
      nodes(configuration.cluster.node_count),
      cluster(configuration.cluster) {}

Duration RunState::draw_duration(Duration limit) {
  const Duration scaled_limit = limit / (1 << draw(7));
  return (scaled_limit + Duration(draw(scaled_limit.count()))) / 2;
}

server::Shard* RunState::draw_shard() {
  const std::size_t first = draw(nodes.size());
  for (std::size_t offset = 0; offset < nodes.size(); ++offset) {
    const std::size_t index = (first + offset) % nodes.size();
    if (cluster.is_serving(index) && !nodes[index].is_paused && !nodes[index].is_retired) {
      return &cluster.get_shard(index, draw(configuration.cluster.shard_count));
    }
  }
  return nullptr;
}

server::Shard* RunState::draw_client_shard() {
  if (cut_off_node && cluster.is_serving(*cut_off_node) && !nodes[*cut_off_node].is_paused &&
      draw_one_in(2)) {
    return &cluster.get_shard(*cut_off_node, draw(configuration.cluster.shard_count));
  }
  return draw_shard();
}

std::vector<server::Shard*> RunState::list_shards() {
  std::vector<server::Shard*> shards;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    for (std::size_t shard = 0; cluster.is_serving(index) && shard < configuration.cluster.shard_count;
         ++shard) {
      shards.push_back(&cluster.get_shard(index, shard));
    }
  }
  return shards;
}

std::vector<LocalReplica> RunState::list_replicas() {
  std::vector<LocalReplica> replicas;
  for (server::Shard* shard : list_shards()) {
    for (auto& replica : shard->storage->list_replicas()) {
      replicas.push_back({shard, std::move(replica)});
    }
  }
  return replicas;
}

std::size_t RunState::get_node_index(const server::Shard& shard) {
  return cluster.get_node_index(shard.rpc->get_local_address().node);
}

bool RunState::has_crashed(const server::Shard& shard) {
  const std::size_t index = get_node_index(shard);
  return !cluster.is_serving(index) || &cluster.get_shard(index, shard.index) != &shard;
}

void RunState::run_for(Duration duration) {
  cluster.get_simulation().run_for(duration);
  while (!timers_.empty() && timers_.begin()->first <= get_time()) {
    timers_.extract(timers_.begin()).mapped()();
  }
  restart_due_nodes();
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (cluster.is_serving(index) && !nodes[index].is_paused) {
      change_counter_.add_view(cluster.get_shard(index).view.get_snapshot(), report.counters);
      break;
    }
  }
}

bool RunState::is_removed(NodeId node) {
  return std::ranges::any_of(list_shards(), [node](const server::Shard* shard) {
    const topology::NodeRecord* record = shard->view.get_snapshot()->find_node(node);
    return record != nullptr && record->is_removed();
  });
}

void RunState::restart_due_nodes() {
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    NodeState& node = nodes[index];
    if (!cluster.get_process(index).has_crashed() || node.is_retired || node.restart_time > get_time()) {
      continue;
    }
    const std::optional<Error>& error = cluster.get_start_error(index);
    log_event(fmt::format("node {} restarts{}", index, error ? " after: " + error->message : ""));
    if (error) {
      count("nodes.failed_starts");
      if (error->message.contains("was removed from the cluster") && is_removed(cluster.get_node_id(index))) {
        node.is_retired = true;
        continue;
      }
    }
    cluster.begin_restart_node(index);
    cluster.get_process(index).set_wall_clock_offset(node.clock_offset + node.clock_error);
    node.is_paused = false;
    node.restart_time = get_time() + 500ms;
  }
}

void RunState::add_timer(Duration delay, std::function<void()> callback) {
  timers_.emplace(get_time() + delay, std::move(callback));
}

void RunState::fire_all_timers() {
  while (!timers_.empty()) {
    timers_.extract(timers_.begin()).mapped()();
  }
}

void RunState::end_transient_faults() {
  log_event("the faults end");
  fire_all_timers();
  for (NodeState& node : nodes) {
    node.restart_time = {};
  }
}

void RunState::spawn(server::Shard& shard, std::function<Task<>()> function) {
  ++task_count_;
  spawn_detached({&shard.runtime.executor}, run_task(std::move(function)));
}

Task<> RunState::run_task(std::function<Task<>()> function) {
  co_await function();
  --task_count_;
}

void RunState::add_node() {
  nodes.emplace_back();
  cluster.begin_add_node();
}

void RunState::add_rack_peer(std::size_t node_index) {
  do {
    add_node();
  } while ((nodes.size() - 1 - node_index) % configuration.cluster.rack_count != 0);
}

void RunState::add_to_digest(std::uint64_t value) {
  report.digest = Random(report.digest ^ value)() + get_time().time_since_epoch().count();
}

void RunState::log_event(std::string_view message) {
  cluster.get_simulation().get_logger().info("SIMULATOR: {}", message);
}

void RunState::report_violation(Violation violation) {
  log_event(fmt::format("violation of '{}': {}", violation.promise, violation.message));
  if (!report.violation) {
    report.violation = std::move(violation);
  }
}

}  // namespace tabletdb::simulator
