#include "server/node.h"

#include "runtime/run_on.h"
#include "server/node_identity.h"

namespace tabletdb::server {

namespace {

constexpr Duration metadata_retry_delay = 200ms;
constexpr Duration free_space_poll_interval = 1s;
constexpr std::uint64_t min_capacity_bytes_per_shard = 16 * mebibyte;

// Repeats `attempt` while etcd cannot be reached.
template <typename Attempt>
auto retry_until_reachable(const Logger& logger, std::stop_token stop, Attempt attempt)
    -> std::invoke_result_t<Attempt&> {
  for (int attempt_count = 0;; ++attempt_count) {
    auto result = co_await attempt();
    if (result || !coordinator::is_transient(result.error().code)) {
      co_return result;
    }
    if (attempt_count % 25 == 0) {
      logger.warn("waiting for etcd: {}", result.error());
    }
    if (!co_await sleep_for(metadata_retry_delay, stop)) {
      co_return result;
    }
  }
}

template <typename Service>
Task<> close_if_created(const std::unique_ptr<Service>& service) {
  if (service) {
    co_await service->close();
  }
}

}  // namespace

Node::Node(NodeEnvironment environment, NodeOptions options)
    : environment_(std::move(environment)),
      options_(std::move(options)),
      runtime_(*environment_.runtimes.front()),
      background_tasks_(runtime_.executor) {
  if (options_.name.empty()) {
    options_.name = options_.host;
  }
  for (Runtime* runtime : environment_.runtimes) {
    shards_.push_back(std::make_unique<Shard>(*runtime, static_cast<ShardIndex>(shards_.size())));
  }
}

Task<Result<>> Node::start(std::stop_token stop) {
  CO_RETURN_IF_ERROR(co_await create_budget());
  CO_RETURN_IF_ERROR(co_await connect_metadata(stop));
  CO_RETURN_IF_ERROR(co_await open_storage());
  CO_RETURN_IF_ERROR(co_await create_services());
  CO_RETURN_IF_ERROR(co_await register_node(stop));
  CO_RETURN_IF_ERROR(co_await start_services(stop));
  runtime_.logger.info("node {} ({}) serves CQL on {} with {} shards", options_.name, identity_.node,
                       Endpoint{options_.host, options_.cql_port}, shards_.size());
  co_return {};
}

Task<> Node::close() {
  co_await close_if_created(admin_server_);
  co_await close_on_all_shards(&Shard::cql);
  co_await close_if_created(balancer_);
  co_await close_if_created(election_);
  co_await background_tasks_.close();
  co_await close_if_created(rpc_);
  co_await close_on_all_shards(&Shard::repair);
  co_await close_on_all_shards(&Shard::coordinator);
  co_await close_on_all_shards(&Shard::backup);
  co_await close_on_all_shards(&Shard::replicas);
  co_await close_if_created(watcher_);
  co_await close_on_all_shards(&Shard::storage);
}

template <typename Service>
Task<> Node::close_on_all_shards(std::unique_ptr<Service> Shard::* service) {
  std::ignore = co_await run_on_all_shards([service](Shard& shard) -> Task<Result<>> {
    co_await close_if_created(shard.*service);
    co_return {};
  });
}

Task<Result<>> Node::run_on_all_shards(ShardFunction function) {
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(shards_.size());
  for (const auto& shard : shards_) {
    tasks.push_back(run_on(shard->runtime.executor, [&function, &shard] { return function(*shard); }));
  }
  for (const Result<>& result : co_await wait_for_all(std::move(tasks))) {
    CO_RETURN_IF_ERROR(result);
  }
  co_return {};
}

Task<Result<>> Node::run_on_all_shards(std::stop_token stop,
                                       std::function<Task<Result<>>(Shard&, std::stop_token)> function) {
  const std::vector<std::stop_source> sources(shards_.size());
  const std::stop_callback forward_stop(stop, [&] {
    for (const auto& shard : shards_) {
      shard->runtime.executor.post([source = sources[shard->index]] { source.request_stop(); });
    }
  });
  co_return co_await run_on_all_shards(
      [&](Shard& shard) { return function(shard, sources[shard.index].get_token()); });
}

Task<Result<>> Node::create_budget() {
  CO_RETURN_IF_ERROR(co_await runtime_.file_system.create_directories(options_.data_directory));
  CO_ASSIGN_OR_RETURN(const FileSystemSpace space,
                      co_await runtime_.file_system.get_space(options_.data_directory));
  const std::uint64_t capacity =
      options_.disk_capacity_bytes != 0 ? options_.disk_capacity_bytes : space.capacity_bytes;
  if (capacity > space.capacity_bytes) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the disk capacity of {} bytes exceeds the {} bytes of the file system of {}",
                         capacity, space.capacity_bytes, options_.data_directory);
  }
  if (capacity < min_capacity_bytes_per_shard * shards_.size()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the disk capacity of {} bytes is below the minimum of {} MiB for each of {} shards",
                         capacity, min_capacity_bytes_per_shard / mebibyte, shards_.size());
  }
  budget_ = std::make_unique<storage::DiskBudget>(capacity);
  co_return {};
}

Task<Result<>> Node::connect_metadata(std::stop_token stop) {
  CO_RETURN_IF_ERROR(co_await run_on_all_shards([this](Shard& shard) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(shard.metadata_store, environment_.connect_metadata_store(shard.runtime));
    shard.catalog = std::make_unique<topology::Catalog>(shard.runtime, *shard.metadata_store, shard.view);
    co_return {};
  }));
  topology::Catalog& catalog = *shards_.front()->catalog;
  CO_ASSIGN_OR_RETURN(auto stored, co_await load_identity(runtime_.file_system, options_.data_directory));
  CO_RETURN_IF_ERROR(
      co_await retry_until_reachable(runtime_.logger, stop, [&] { return catalog.refresh_schema(stop); }));
  if (!stored) {
    CO_RETURN_IF_ERROR(co_await retry_until_reachable(
        runtime_.logger, stop, [&] { return catalog.initialize_cluster(options_.cluster_name, stop); }));
  }
  const topology::ClusterRecord cluster = catalog.get_view().get_snapshot()->get_cluster();
  if (stored && stored->cluster != cluster.id) {
    co_return make_error(ErrorCode::invalid_argument, "{} belongs to cluster {}, but etcd holds {}",
                         options_.data_directory, stored->cluster,
                         cluster.version == 0 ? "no cluster" : "cluster " + cluster.id.to_string());
  }
  if (cluster.name != options_.cluster_name) {
    co_return make_error(ErrorCode::invalid_argument, "cluster-name is '{}', but etcd holds the cluster '{}'",
                         options_.cluster_name, cluster.name);
  }
  if (!stored) {
    stored = {cluster.id, NodeId::generate(runtime_.random), static_cast<ShardIndex>(shards_.size())};
    CO_RETURN_IF_ERROR(co_await store_identity(runtime_.file_system, options_.data_directory, *stored));
  }
  if (stored->shard_count != shards_.size()) {
    co_return make_error(ErrorCode::invalid_argument, "shards is {}, but {} was created with {}",
                         shards_.size(), options_.data_directory, stored->shard_count);
  }
  identity_ = {stored->cluster, stored->node, {options_.host, options_.rpc_port}};
  co_return {};
}

Task<Result<>> Node::open_storage() {
  CO_RETURN_IF_ERROR(co_await run_on_all_shards([this](Shard& shard) -> Task<Result<>> {
    storage::StorageOptions options{.directory = get_shard_directory(options_.data_directory, shard.index),
                                    .shard_count = shards_.size(),
                                    .memory_bytes = options_.shard_memory_bytes};
    CO_ASSIGN_OR_RETURN(shard.storage,
                        co_await storage::ShardStorage::open(shard.runtime, *budget_, std::move(options)));
    co_return {};
  }));
  background_tasks_.spawn(monitor_free_space());
  co_return {};
}

Task<Result<>> Node::create_services() {
  Shard& first = *shards_.front();
  rpc_ = std::make_unique<rpc::RpcNode>(environment_.runtimes, identity_);
  election_ = std::make_unique<topology::LeaderElection>(runtime_, *first.metadata_store, identity_.node);
  CO_RETURN_IF_ERROR(co_await run_on_all_shards([this](Shard& shard) -> Task<Result<>> {
    Runtime& runtime = shard.runtime;
    shard.rpc = &rpc_->get_service(shard.index);
    shard.replicas =
        std::make_unique<replica::ReplicaService>(runtime, *shard.storage, *shard.catalog, *shard.rpc);
    shard.coordinator = std::make_unique<coordinator::Coordinator>(runtime, shard.view, *shard.rpc);
    shard.repair =
        std::make_unique<repair::RepairService>(*shard.coordinator, *shard.catalog, *shard.replicas);
    shard.backup = std::make_unique<backup::BackupService>(
        runtime, *shard.storage, *shard.replicas, *shard.catalog, *shard.rpc,
        environment_.get_store_access(runtime), shard.index == 0 ? election_.get() : nullptr);
    shard.admin =
        std::make_unique<admin::ShardService>(*shard.storage, *shard.replicas, *shard.backup, *shard.rpc);
    shard.cql = std::make_unique<cql::CqlServer>(runtime, *shard.catalog, *shard.coordinator, *shard.rpc,
                                                 prepared_statements_);
    co_return {};
  }));
  balancer_ = std::make_unique<balancer::BalancerService>(runtime_, *first.catalog, *first.rpc, *election_);
  admin_server_ = std::make_unique<admin::AdminServer>(
      admin::AdminContext{runtime_, *first.catalog, *first.rpc, *first.coordinator});
  co_return {};
}

Task<Result<>> Node::register_node(std::stop_token stop) {
  Shard& first = *shards_.front();
  const topology::NodeRecord record{.id = identity_.node,
                                    .name = options_.name,
                                    .host = options_.host,
                                    .rpc_port = options_.rpc_port,
                                    .cql_port = options_.cql_port,
                                    .admin_port = options_.admin_port,
                                    .rack = options_.rack,
                                    .shard_count = static_cast<ShardIndex>(shards_.size()),
                                    .capacity_bytes = budget_->get_capacity_bytes()};
  // A node that cannot listen on its address must not enter the records, where tablets would be placed on it.
  for (const std::uint16_t port : {options_.rpc_port, options_.cql_port, options_.admin_port}) {
    CO_RETURN_IF_ERROR(runtime_.transport.listen({options_.host, port}));
  }
  CO_RETURN_IF_ERROR(co_await retry_until_reachable(
      runtime_.logger, stop, [&] { return first.catalog->register_node(record, stop); }));
  std::vector<topology::TopologyWatcher::Shard> views;
  views.reserve(shards_.size());
  for (const auto& shard : shards_) {
    views.push_back({&shard->runtime.executor, &shard->view});
  }
  watcher_ = std::make_unique<topology::TopologyWatcher>(runtime_, *first.metadata_store, std::move(views));
  co_return co_await watcher_->start(stop);
}

Task<Result<>> Node::start_services(std::stop_token stop) {
  CO_RETURN_IF_ERROR(co_await run_on_all_shards(stop, [](Shard& shard, std::stop_token shard_stop) {
    return shard.replicas->start(std::move(shard_stop));
  }));
  CO_RETURN_IF_ERROR(co_await rpc_->start());
  CO_RETURN_IF_ERROR(co_await run_on_all_shards([this](Shard& shard) -> Task<Result<>> {
    shard.repair->start();
    shard.backup->start();
    co_return shard.cql->start({options_.host, options_.cql_port});
  }));
  election_->start();
  balancer_->start();
  co_return admin_server_->start({options_.host, options_.admin_port});
}

Task<> Node::monitor_free_space() {
  do {
    if (const auto space = co_await runtime_.file_system.get_space(options_.data_directory)) {
      budget_->set_available_bytes(space->available_bytes);
    }
  } while (co_await sleep_for(free_space_poll_interval, background_tasks_.get_stop_token()));
}

}  // namespace tabletdb::server
