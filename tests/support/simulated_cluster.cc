#include "tests/support/simulated_cluster.h"

#include <ranges>

#include "simulation/simulated_machine_memory.h"
#include "topology/placement.h"

namespace tabletdb::test {

namespace {

// Longer than the default watch delay and the creation of replicas.
constexpr Duration propagation_delay = 100ms;

}  // namespace

struct SimulatedCluster::NodeProcess {
  simulation::SimulatedProcess& process;
  std::unique_ptr<server::Node> node;
  std::stop_source stop_source;
  bool is_started = false;
  bool is_closed = false;
  std::optional<Error> start_error;

  void crash() {
    if (!process.has_crashed()) {
      process.crash();
    }
    request_stop();
  }

  void request_stop() {
    process.set_paused(false);
    process.get_runtime().executor.post([this] { stop_source.request_stop(); });
    for (Runtime* runtime : process.get_runtimes()) {
      runtime->executor.post([runtime] { runtime->sync_points.release_all(); });
    }
  }
};

struct SimulatedCluster::Machine {
  std::vector<std::unique_ptr<NodeProcess>> processes;  // The last is the newest.
  bool is_metadata_reachable = true;
  Configure configure;
  std::shared_ptr<simulation::SimulatedMachineMemory> memory =
      std::make_shared<simulation::SimulatedMachineMemory>();
};

SimulatedCluster::SimulatedCluster(ClusterOptions options) : options_(options), simulation_(options.seed) {
  while (machines_.size() < options.node_count) {
    begin_add_node();
  }
  for (std::size_t index = 0; index < machines_.size(); ++index) {
    require(wait_until_serving(index));
  }
  update_cluster([&](topology::ClusterRecord& cluster) {
    cluster.background_work.is_balancer_paused = options.is_balancer_paused;
  });
}

SimulatedCluster::~SimulatedCluster() {
  std::ranges::move(clones_ | std::views::values, std::back_inserter(machines_));
  auto processes = machines_ | std::views::transform(&Machine::processes) | std::views::join;
  for (const auto& process : processes) {
    process->request_stop();
  }
  if (!simulation_.run_until([&] { return std::ranges::all_of(processes, &NodeProcess::is_closed); },
                             10min)) {
    abort_test(Error{.message = "a node did not close within 10 minutes"});
  }
}

std::string SimulatedCluster::get_host(std::size_t node_index) {
  return fmt::format("127.1.{}.{}", node_index / 250, (node_index % 250) + 1);
}

NodeId SimulatedCluster::get_node_id(std::size_t node_index) const {
  for (const auto& process : machines_.at(node_index)->processes | std::views::reverse) {
    if (process->node->get_id() != NodeId{}) {
      return process->node->get_id();
    }
  }
  return {};
}

std::size_t SimulatedCluster::get_node_index(NodeId node) const {
  const auto has_id = [node](const auto& machine) {
    return std::ranges::contains(machine->processes, node,
                                 [](const auto& process) { return process->node->get_id(); });
  };
  return std::ranges::find_if(machines_, has_id) - machines_.begin();
}

simulation::SimulatedDisk& SimulatedCluster::get_disk(std::size_t node_index) {
  return simulation_.get_disk(get_host(node_index));
}

simulation::SimulatedProcess& SimulatedCluster::get_process(std::size_t node_index) {
  return machines_.at(node_index)->processes.back()->process;
}

server::Shard& SimulatedCluster::get_shard(std::size_t node_index, std::size_t shard_index) {
  return machines_.at(node_index)->processes.back()->node->get_shard(shard_index);
}

server::Shard& SimulatedCluster::get_shard(const topology::ReplicaLocation& replica) {
  return get_shard(get_node_index(replica.node), replica.shard);
}

bool SimulatedCluster::is_serving(std::size_t node_index) const {
  const NodeProcess& newest = *machines_.at(node_index)->processes.back();
  return newest.is_started && !newest.process.has_crashed();
}

const std::optional<Error>& SimulatedCluster::get_start_error(std::size_t node_index) const {
  return machines_.at(node_index)->processes.back()->start_error;
}

std::map<std::string, std::size_t> SimulatedCluster::get_hit_counts() const {
  std::map<std::string, std::size_t> hit_counts;
  for (const auto& process : machines_ | std::views::transform(&Machine::processes) | std::views::join) {
    for (const Runtime* runtime : process->process.get_runtimes()) {
      for (const auto& [name, hit_count] : runtime->sync_points.get_hit_counts()) {
        hit_counts[name] += hit_count;
      }
    }
  }
  return hit_counts;
}

std::size_t SimulatedCluster::begin_add_node(Configure configure) {
  const std::size_t index = machines_.size();
  machines_.push_back(std::make_unique<Machine>());
  configure_node(index, std::move(configure));
  get_disk(index).set_capacity(options_.disk_capacity_bytes);
  begin_restart_node(index);
  return index;
}

void SimulatedCluster::configure_node(std::size_t node_index, Configure configure) {
  machines_.at(node_index)->configure = std::move(configure);
}

std::string SimulatedCluster::begin_clone(std::size_t node_index,
                                          const simulation::SimulatedDisk::Image& image,
                                          Configure configure) {
  std::string host = fmt::format("127.2.0.{}", clones_.size() + 1);
  Machine& machine = *(clones_[host] = std::make_unique<Machine>());
  machine.configure = std::move(configure);
  simulation_.get_disk(host).restore_image(image);
  start_process(machine, host, node_index);
  return host;
}

bool SimulatedCluster::is_clone_serving(const std::string& host) const {
  return clones_.at(host)->processes.back()->is_started;
}

const std::optional<Error>& SimulatedCluster::get_clone_error(const std::string& host) const {
  return clones_.at(host)->processes.back()->start_error;
}

void SimulatedCluster::destroy_clone(const std::string& host) {
  clones_.at(host)->processes.back()->crash();
  simulation_.get_disk(host).erase();
}

void SimulatedCluster::begin_restart_node(std::size_t node_index) {
  Machine& machine = *machines_.at(node_index);
  if (!machine.processes.empty()) {
    crash_node(node_index);
  }
  start_process(machine, get_host(node_index), node_index);
}

void SimulatedCluster::start_process(Machine& machine, const std::string& host, std::size_t node_index) {
  simulation::SimulatedProcess& process = simulation_.start_process(host, options_.shard_count);
  FileSystem* backup_store = &process.mount_disk(simulation_.get_disk(std::string(backup_disk_name)));
  server::NodeEnvironment environment{
      .runtimes = process.get_runtimes(),
      .connect_metadata_store =
          [this, &machine, &process](Runtime& runtime) {
            auto store = metadata_server_.connect(runtime, [&machine, &process] {
              return machine.is_metadata_reachable && !process.has_crashed();
            });
            return options_.wrap_metadata_store ? options_.wrap_metadata_store(runtime, std::move(store))
                                                : std::move(store);
          },
      .get_store_access =
          [this, backup_store](Runtime&) {
            return backup::StoreAccess{options_.s3_client, AwsCredentials(),
                                       backup::create_fixed_opener(*backup_store)};
          },
      .machine_memory = machine.memory,
  };
  server::NodeOptions node_options{.name = fmt::format("node{}", node_index),
                                   .rack = fmt::format("rack{}", node_index % options_.rack_count),
                                   .host = host,
                                   .data_directory = std::string(data_directory),
                                   .disk_capacity_bytes = options_.disk_capacity_bytes,
                                   .shard_memory_bytes = options_.shard_memory_bytes,
                                   .min_purged_write_time = options_.min_purged_write_time,
                                   .scrub_period = {},
                                   .newest_format_version = options_.binary_version};
  if (machine.configure) {
    machine.configure(node_options);
  }
  machine.processes.push_back(std::make_unique<NodeProcess>(
      process, std::make_unique<server::Node>(std::move(environment), std::move(node_options))));
  spawn_detached({&process.get_runtime().executor}, run_node(*machine.processes.back()));
}

void SimulatedCluster::crash_node(std::size_t node_index) {
  if (!get_process(node_index).has_crashed()) {
    machines_.at(node_index)->memory = std::make_shared<simulation::SimulatedMachineMemory>();
  }
  machines_.at(node_index)->processes.back()->crash();
}

void SimulatedCluster::kill_node(std::size_t node_index) {
  machines_.at(node_index)->memory = machines_.at(node_index)->memory->create_copy();
  get_process(node_index).kill();
  crash_node(node_index);
}

void SimulatedCluster::crash_disk(std::size_t node_index) {
  const auto memory = machines_.at(node_index)->memory->create_copy();
  crash_node(node_index);
  machines_.at(node_index)->memory = memory;
}

void SimulatedCluster::replace_disk(std::size_t node_index, const simulation::SimulatedDisk::Image& image) {
  crash_node(node_index);
  get_disk(node_index).restore_image(image);
}

Task<> SimulatedCluster::run_node(NodeProcess& process) {
  const std::stop_token stop = process.stop_source.get_token();
  const Result<> started = co_await process.node->start(stop);
  if (!started && !stop.stop_requested() && !process.process.has_crashed()) {
    process.start_error = started.error();
  }
  process.is_started = started.has_value();
  if (started) {
    std::ignore = co_await process.node->wait_until_removed(stop);
  }
  process.is_started = false;
  co_await process.node->close();
  process.process.kill();
  process.is_closed = true;
}

std::size_t SimulatedCluster::add_node() {
  const std::size_t index = begin_add_node();
  require(wait_until_serving(index));
  return index;
}

void SimulatedCluster::stop_node(std::size_t node_index) {
  NodeProcess& process = *machines_.at(node_index)->processes.back();
  process.request_stop();
  if (!simulation_.run_until([&] { return process.is_closed; })) {
    abort_test(Error{.message = fmt::format("node {} did not stop", node_index)});
  }
}

void SimulatedCluster::restart_node(std::size_t node_index) { require(try_restart_node(node_index)); }

Result<> SimulatedCluster::try_restart_node(std::size_t node_index) {
  begin_restart_node(node_index);
  return wait_until_serving(node_index);
}

Result<> SimulatedCluster::wait_until_serving(std::size_t node_index) {
  if (!simulation_.run_until([&] { return is_serving(node_index) || get_start_error(node_index); })) {
    return make_error(ErrorCode::timeout, "node {} did not start", node_index);
  }
  simulation_.run_for(propagation_delay);
  const std::optional<Error>& error = get_start_error(node_index);
  return error ? std::unexpected(*error) : Result<>();
}

void SimulatedCluster::set_metadata_reachable(std::size_t node_index, bool is_reachable) {
  machines_.at(node_index)->is_metadata_reachable = is_reachable;
}

server::Shard& SimulatedCluster::get_serving_shard() {
  for (std::size_t index = 0; index < machines_.size(); ++index) {
    if (is_serving(index)) {
      return get_shard(index);
    }
  }
  abort_test(Error{.message = "no node is serving"});
}

TableSchema SimulatedCluster::create_table(std::string name, std::uint32_t replication_factor,
                                           std::uint32_t tablet_count, TableOptions options) {
  TableSchema schema = make_test_schema(fmt::format("test_rf{}", replication_factor), std::move(name));
  schema.options = std::move(options);
  schema.options.initial_tablet_count = tablet_count;
  const topology::KeyspaceRecord keyspace{
      .name = schema.keyspace,
      .replication_factor = replication_factor,
      .replication = {{"class", "org.apache.cassandra.locator.SimpleStrategy"},
                      {"replication_factor", std::to_string(replication_factor)}}};
  const Result<> created =
      run([&](server::Shard& shard) { return shard.catalog->create_keyspace(keyspace, {}); });
  if (!created && created.error().code != ErrorCode::already_exists) {
    abort_test(created.error());
  }
  schema.id = require(run([&](server::Shard& shard) {
    return shard.catalog->create_table(schema, topology::TableState::serving, {}, {});
  }));
  simulation_.run_for(propagation_delay);
  return schema;
}

void SimulatedCluster::update_cluster(const std::function<void(topology::ClusterRecord&)>& update) {
  require(run([&](server::Shard& shard) {
    return shard.catalog->update_cluster(
        [&](topology::ClusterRecord& cluster) -> Result<> {
          update(cluster);
          return {};
        },
        {});
  }));
  simulation_.run_for(propagation_delay);
}

std::vector<topology::TabletRecord> SimulatedCluster::list_tablets(TableId table) {
  server::Shard& serving = get_serving_shard();
  require(run_on_shard(serving, [](server::Shard& shard) { return shard.catalog->refresh({}); }));
  return serving.view.get_snapshot()->list_tablets(table) |
         std::views::transform([](const auto& tablet) { return *tablet; }) | std::ranges::to<std::vector>();
}

void SimulatedCluster::change_tablet(TableId table, TabletRange range,
                                     const std::function<void(topology::TabletRecord&)>& update) {
  Result<> result;
  do {
    const auto tablets = list_tablets(table);
    const auto tablet = std::ranges::find(tablets, range, &topology::TabletRecord::range);
    if (tablet == tablets.end()) {
      abort_test(Error{.message = fmt::format("no tablet has the range {}", range)});
    }
    topology::TabletChange change{*tablet, {*tablet}};
    update(change.replacements.front());
    result = run([&](server::Shard& shard) { return shard.catalog->change_tablets({change}, {}); });
  } while (!result && result.error().code == ErrorCode::conflict);
  require(result);
}

MoveId SimulatedCluster::begin_move(TableId table, TabletRange range, std::size_t slot,
                                    std::size_t node_index, ShardIndex shard_index) {
  MoveId move;
  change_tablet(table, range, [&](topology::TabletRecord& tablet) {
    tablet = require(topology::add_move(*get_serving_shard().view.get_snapshot(), tablet, slot,
                                        get_node_id(node_index), shard_index, simulation_.get_random()));
    move = tablet.move->id;
  });
  return move;
}

void SimulatedCluster::begin_split(TableId table, TabletRange range) {
  change_tablet(table, range, [](topology::TabletRecord& tablet) { tablet.is_splitting = true; });
}

bool SimulatedCluster::is_settled() {
  server::Shard& serving = get_serving_shard();
  if (!run_on_shard(serving, [](server::Shard& shard) { return shard.catalog->refresh({}); })) {
    return false;
  }
  const auto topology = serving.view.get_snapshot();
  for (const auto& [id, table] : topology->get_tables()) {
    if (std::ranges::any_of(topology->list_tablets(id),
                            [](const auto& tablet) { return tablet->move || tablet->is_splitting; })) {
      return false;
    }
  }
  simulation_.run_for(propagation_delay);
  bool is_balanced = topology->get_cluster().background_work.is_balancer_paused;
  for (std::size_t index = 0; index < machines_.size(); ++index) {
    for (std::size_t shard = 0; is_serving(index) && shard < options_.shard_count; ++shard) {
      const replica::ReplicaStatus status = get_shard(index, shard).replicas->get_status();
      const auto is_in_flight = [](const replica::MoveReport& move) {
        return move.stage < replica::MoveStage::done;
      };
      if (status.incoming_move_count + status.pending_cleanup_count > 0 ||
          std::ranges::any_of(status.moves, is_in_flight)) {
        return false;
      }
    }
    if (!is_balanced && is_serving(index)) {
      const auto status = run_on_shard(get_shard(index), [](server::Shard& shard) {
        return shard.rpc->call(shard.rpc->get_local_address(), balancer::BalancerStatusRequest{});
      });
      is_balanced = status && status->is_leader && status->is_settled;
    }
  }
  return is_balanced;
}

bool SimulatedCluster::run_until_converged(Duration timeout) {
  const TimePoint deadline = simulation_.get_executor().get_time() + timeout;
  while (!is_settled()) {
    if (simulation_.get_executor().get_time() > deadline) {
      return false;
    }
    simulation_.run_for(propagation_delay);
  }
  return true;
}

void SimulatedCluster::write_rows(const TableSchema& schema, const RowMap& rows) {
  require(run([&](server::Shard& shard) {
    return for_each_concurrently(rows, 64, [&shard, &schema](const auto& row) -> Task<Result<>> {
      const auto result = co_await write_row(shard, schema, row.first.first, row.first.second, row.second);
      co_return result.transform_error(
          [](const coordinator::RequestError& failure) { return failure.error; });
    });
  }));
}

RowMap SimulatedCluster::read_all_rows(const TableSchema& schema) {
  return require(run([&](server::Shard& shard) { return read_rows(shard, schema); }));
}

}  // namespace tabletdb::test
