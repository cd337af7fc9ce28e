#include "server/node.h"

#include "cql/values/json_key_codec.h"
#include "repair/future_horizons.h"
#include "runtime/run_on.h"
#include "server/address_checks.h"
#include "server/file_system_monitor.h"
#include "server/node_replacement.h"
#include "server/quorum_store.h"
#include "server/rollback_recovery.h"
#include "server/superuser.h"
#include "storage/space/storage_sizes.h"

namespace tabletdb::server {

namespace {

constexpr std::uint64_t min_capacity_bytes_per_shard = 16 * mebibyte;

template <typename Service>
Task<> close_if_created(const std::unique_ptr<Service>& service) {
  if (service) {
    co_await service->close();
  }
}

// Flushes start at 3/4 of the memtables' limit, and writes wait at the limit.
std::function<bool()> create_flush_backlog_check(storage::ShardStorage& storage, std::size_t shard_count) {
  const storage::StorageSizes sizes = storage::derive_storage_sizes(
      storage.get_budget().get_capacity_bytes() / shard_count, storage.get_memory_limit_bytes());
  return [&storage, backlog_bytes = sizes.memtable_limit_bytes / 16 * 15] {
    return storage.get_statistics().memtable_bytes >= backlog_bytes;
  };
}

// Until they end, the failure of another node can stop reads.
Task<Result<>> check_confirmations(const ShardList& shards) {
  return run_on_shards(shards, [](Shard& shard) -> Task<Result<>> {
    if (shard.repair->is_confirming()) {
      co_return make_error(ErrorCode::unavailable, "{}", confirmation_message);
    }
    co_return {};
  });
}

}  // namespace

Node::Node(NodeEnvironment environment, NodeOptions options)
    : environment_(std::move(environment)),
      options_(std::move(options)),
      runtime_(*environment_.runtimes.front()),
      background_tasks_(runtime_.executor) {
  add_shards(environment_.runtimes.size());
}

void Node::add_shards(std::size_t shard_count) {
  while (shards_.size() < shard_count) {
    Runtime& runtime = *environment_.runtimes[shards_.size() % environment_.runtimes.size()];
    shards_.push_back(std::make_unique<Shard>(runtime, static_cast<ShardIndex>(shards_.size())));
  }
}

Task<Result<>> Node::start(std::stop_token stop) {
  co_await time_service_.attach_clocks();
  CO_RETURN_IF_ERROR(co_await runtime_.file_system.create_directories(options_.data_directory));
  CO_ASSIGN_OR_RETURN(const auto stored,
                      co_await load_identity(runtime_.file_system, options_.data_directory));
  if (stored && stored->shard_count > shards_.size()) {
    runtime_.logger.warn("the {} shards of {} share {} event loops", stored->shard_count,
                         options_.data_directory, shards_.size());
    add_shards(stored->shard_count);
  }
  CO_RETURN_IF_ERROR(co_await create_budget());
  CO_RETURN_IF_ERROR(co_await connect_metadata());
  CO_RETURN_IF_ERROR(co_await boot(stored, stop));
  for (const auto monitor : {monitor_free_space, charge_metadata_blocks}) {
    background_tasks_.spawn(
        monitor(runtime_.file_system, options_.data_directory, *budget_, background_tasks_.get_stop_token()));
  }
  CO_RETURN_IF_ERROR(co_await create_services());
  record_files_->start(*budget_);
  // A full etcd refuses the registration.
  const Duration join_timeout = is_offline_ ? 0s : start_step_timeout;
  CO_RETURN_IF_ERROR(co_await run_until_frozen(
      join_cluster(), stop, may_start_offline_ ? runtime_.executor.get_deadline(join_timeout) : no_deadline));
  CO_RETURN_IF_ERROR(co_await start_services(stop));
  runtime_.logger.info("node {} ({}) serves CQL on {} with {} shards", options_.name, identity_.node,
                       Endpoint{options_.host, options_.cql_port}, shards_.size());
  co_return {};
}

Task<Result<>> Node::wait_until_removed(std::stop_token stop) {
  const auto must_stop = [this] { return delayed_start_error_ || !check_own_record(); };
  if (co_await shards_.front()->view.get_change_condition().wait_until(must_stop, stop) !=
      WaitStatus::ready) {
    co_return {};
  }
  if (const topology::NodeRecord* record = get_topology().find_node(identity_.node);
      record != nullptr && record->is_removed()) {
    co_return co_await report_removal();
  }
  // The replicas must not vote while close() drains the clients.
  co_await stop_replicas();
  CO_RETURN_IF_ERROR(check_own_record());
  co_return make_error(delayed_start_error_->code, "cannot complete the start: {}", *delayed_start_error_);
}

Task<> Node::close() {
  co_await close_if_created(admin_server_);
  co_await close_on_all_shards(&Shard::cql);
  co_await close_if_created(quorum_);
  co_await close_if_created(balancer_);
  co_await close_if_created(election_);
  co_await background_tasks_.close();
  co_await close_if_created(position_tracker_);
  co_await close_if_created(monitor_);
  if (position_file_) {
    position_file_->freeze_window();
  }
  co_await time_service_.close();
  co_await close_if_created(rpc_);
  // Before repair, whose reads would otherwise be retried until their deadline.
  co_await close_on_all_shards(&Shard::coordinator);
  co_await close_on_all_shards(&Shard::repair);
  co_await close_on_all_shards(&Shard::batch_replayer);
  co_await close_on_all_shards(&Shard::backup);
  std::ignore = co_await run_on_all_shards([](Shard& shard) -> Task<Result<>> {
    if (shard.archive) {
      co_await shard.archive->upload_last_writes();
    }
    co_return {};
  });
  co_await close_on_all_shards(&Shard::archive);
  co_await close_if_created(verifier_);
  co_await close_on_all_shards(&Shard::replicas);
  co_await close_if_created(watcher_);
  co_await close_if_created(record_files_);
  co_await close_on_all_shards(&Shard::storage);
  co_await time_service_.detach_clocks();
  co_await close_if_created(position_file_);
  restart_check_.close();
}

template <typename Service>
Task<> Node::close_on_all_shards(std::unique_ptr<Service> Shard::* service) {
  std::ignore = co_await run_on_all_shards([service](Shard& shard) -> Task<Result<>> {
    co_await close_if_created(shard.*service);
    co_return {};
  });
}

Task<Result<>> Node::run_until_frozen(Task<Result<>> task, std::stop_token stop, TimePoint deadline) {
  const auto outcome = std::make_shared<std::optional<Result<>>>();
  background_tasks_.spawn([this, outcome, task = std::move(task)]() mutable -> Task<> {
    *outcome = co_await task;
    monitor_->get_change_condition().notify_all();
    if (!**outcome && outcome.use_count() == 1 && !background_tasks_.get_stop_token().stop_requested()) {
      delayed_start_error_ = (*outcome)->error();
      shards_.front()->view.get_change_condition().notify_all();
    }
  });
  co_await monitor_->get_change_condition().wait_until([&] { return *outcome || monitor_->is_frozen(); },
                                                       stop, deadline);
  co_return outcome->value_or(check_stop(stop));
}

Task<Result<>> Node::create_budget() {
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

Task<Result<>> Node::connect_metadata() {
  Shard& first = *shards_.front();
  known_records_subscription_ = first.view.subscribe([this, &first](const topology::TopologyUpdate& update) {
    known_records_.apply(update, first.view.get_snapshot().get());
  });
  record_files_ = std::make_unique<RecordFiles>(runtime_, known_records_, options_.data_directory);
  quorum_ = std::make_unique<RecordQuorum>(first, known_records_, *record_files_,
                                           [this](NodeId node) { monitor_->request_comparison(node); });
  CO_RETURN_IF_ERROR(co_await run_on_all_shards([this](Shard& shard) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(shard.unguarded_metadata_store, environment_.connect_metadata_store(shard.runtime));
    shard.metadata_store =
        create_quorum_store(*shard.unguarded_metadata_store, guard_, *quorum_, runtime_.executor);
    shard.catalog = std::make_unique<topology::Catalog>(shard.runtime, *shard.metadata_store, shard.view);
    shard.catalog->set_record_saver([this](auto topology, TableId table, TabletRange range) {
      return run_on(runtime_.executor, [=, this] { return quorum_->save_tablets(topology, table, range); });
    });
    co_return {};
  }));
  monitor_ = std::make_unique<MetadataMonitor>(shards_, known_records_, guard_);
  witness_ = std::make_unique<BootWitness>(shards_);
  contacts_ = std::make_unique<ContactHistory>(first);
  versions_ = std::make_unique<VersionTracker>(shards_, *record_files_);
  co_return co_await versions_->start(options_.newest_format_version);
}

Task<Result<>> Node::load_storage(std::size_t existing_shard_count) {
  return run_on_all_shards([this, existing_shard_count](Shard& shard) -> Task<Result<>> {
    const PositionList& offsets = stored_.accepted_positions;
    shard.position_offset = shard.index < offsets.size() ? offsets[shard.index] : DurablePosition();
    storage::StorageOptions options{
        .directory = get_shard_directory(options_.data_directory, shard.index),
        .shard_count = shards_.size(),
        .memory_bytes = options_.shard_memory_bytes * environment_.runtimes.size() / shards_.size(),
        .max_open_file_count = std::max(options_.max_open_file_count / shards_.size(), 1UZ),
        .must_exist = shard.index < existing_shard_count,
        .accepts_damage = options_.accept_rollback,
        .min_purged_write_time = options_.min_purged_write_time.value_or(min_write_time),
        .scrub_period = options_.scrub_period};
    CO_ASSIGN_OR_RETURN(shard.storage,
                        co_await storage::ShardStorage::load(shard.runtime, *budget_, std::move(options)));
    co_return {};
  });
}

Task<Result<>> Node::make_storage_writable() {
  return run_on_all_shards([](Shard& shard) { return shard.storage->make_writable(); });
}

Task<> Node::close_storage() {
  std::ignore = co_await run_on_all_shards([](Shard& shard) -> Task<Result<>> {
    co_await close_if_created(shard.storage);
    shard.storage.reset();
    co_return {};
  });
}

Task<Result<>> Node::create_services() {
  Shard& first = *shards_.front();
  const auto get_runtime = [](const auto& shard) { return &shard->runtime; };
  rpc_ = std::make_unique<rpc::RpcNode>(
      shards_ | std::views::transform(get_runtime) | std::ranges::to<std::vector>(), identity_);
  election_ = std::make_unique<topology::LeaderElection>(runtime_, *first.metadata_store, identity_.node);
  // A node registers before it serves.
  const topology::NodeRecord* record = get_topology().find_node(identity_.node);
  archive::NodeProcess process{.boot = boot_id_,
                               .follows_unstored_boot = record != nullptr && !record->boot_id};
  if (is_boot_counted_) {
    // A replacement gets its record earlier in its first start.
    const bool is_first_start = record == nullptr || (record->boot_count == 0 && stored_.boots.size() == 1);
    process.first_new_shard = is_first_start ? 0 : record->shard_count;
  }
  CO_RETURN_IF_ERROR(co_await run_on_all_shards([this, &process](Shard& shard) -> Task<Result<>> {
    Runtime& runtime = shard.runtime;
    shard.rpc = &rpc_->get_service(shard.index);
    const RequestMemoryLimits memory_limits{shard.storage->get_memory_limit_bytes()};
    shard.rpc->limit_unsent_responses(memory_limits.unsent_response_bytes);
    monitor_->attach_shard(shard);
    shard.replicas = std::make_unique<replica::ReplicaService>(
        runtime, *shard.storage, *shard.catalog, *shard.rpc, inbound_link_, shard.unconfirmed_replicas);
    restart_check_.attach_shard(
        shard, [this] { return run_on(runtime_.executor, [this] { return position_file_->save_now(); }); });
    // Otherwise a disk that is rolled back to before the table would create the replica again, empty.
    shard.replicas->set_creation_hook([this, &shard] {
      return run_on(runtime_.executor, [this, &shard, position = shard.get_reported_position()] {
        return position_tracker_->wait_until_published(shard.index, position.manifest);
      });
    });
    shard.scans =
        std::make_unique<scan::ScanService>(runtime, shard.view, *shard.rpc, *shard.replicas, memory_limits);
    shard.coordinator =
        std::make_unique<coordinator::Coordinator>(runtime, shard.view, *shard.rpc, memory_limits);
    shard.repair = std::make_unique<repair::RepairService>(*shard.coordinator, *shard.catalog,
                                                           *shard.replicas, *shard.storage);
    shard.batch_replayer =
        std::make_unique<repair::BatchReplayer>(*shard.coordinator, *shard.catalog, *shard.storage);
    shard.backup = std::make_unique<backup::BackupService>(
        runtime, *shard.storage, *shard.replicas, *shard.coordinator, *shard.catalog, *shard.rpc,
        environment_.get_store_access(runtime), cql::create_json_key_codec(),
        shard.index == 0 ? election_.get() : nullptr);
    shard.archive = std::make_unique<archive::ArchiveService>(
        runtime, *shard.storage, *shard.replicas, *shard.catalog, *shard.rpc,
        environment_.get_store_access(runtime), process, shard.index == 0 ? election_.get() : nullptr);
    shard.cql = std::make_unique<cql::CqlServer>(runtime, *shard.catalog, *shard.coordinator, *shard.rpc,
                                                 prepared_statements_, memory_limits,
                                                 create_flush_backlog_check(*shard.storage, shards_.size()));
    shard.cql->set_fence_check([&shard] { return shard.archive->is_fenced(); });
    shard.admin = std::make_unique<admin::ShardService>(
        *shard.storage, *shard.replicas, *shard.backup, shard.cql->get_statistics(),
        shard.cql->get_request_statistics(), runtime.cluster_clock, *shard.rpc);
    shard.diagnostics = std::make_unique<admin::DiagnosticsService>(
        shard.coordinator->get_context(), *shard.storage, shard.replicas->get_activity(), *shard.cql);
    begin_orphan_recovery(shard, is_rolled_back_);
    co_return {};
  }));
  // Whatever must reach all coordinators, such as a revocation, is sent to the shards in this node's record.
  if (const topology::NodeRecord* record = get_topology().find_node(identity_.node)) {
    first.cql->limit_serving_shards(record->shard_count);
  }
  register_probe_handler(*first.rpc);
  monitor_->register_handlers(*first.rpc);
  register_exchange_handler(runtime_, *first.rpc, known_records_, *record_files_);
  witness_->register_handler(*first.rpc);
  contacts_->register_handler(*first.rpc);
  versions_->register_handler(*first.rpc);
  time_service_.register_handlers(*first.rpc, first.view);
  watch_relay_ = std::make_unique<WatchRelay>(runtime_, *first.metadata_store, first.view, *first.rpc);
  position_tracker_ = std::make_unique<PositionTracker>(shards_, *witness_, boot_id_);
  verifier_ = std::make_unique<ReplicaVerifier>(shards_);
  balancer_ = std::make_unique<balancer::BalancerService>(runtime_, *first.catalog, *first.rpc, *election_);
  admin_server_ = std::make_unique<admin::AdminServer>(admin::AdminContext{
      runtime_, *first.catalog, *first.rpc, *first.coordinator, options_.admin_token,
      options_.certificate_expiry_time, options_.host, environment_.read_process_statistics,
      std::bind_front(check_confirmations, std::cref(shards_))});
  co_return {};
}

Task<Result<>> Node::join_cluster() {
  const std::stop_token stop = background_tasks_.get_stop_token();
  Shard& first = *shards_.front();
  if (is_offline_) {
    CO_RETURN_IF_ERROR(co_await finish_offline_boot(stop));
  }
  monitor_->start();
  CO_RETURN_IF_ERROR(co_await register_node(stop));
  background_tasks_.spawn(revoke_loss_acceptances(first, identity_.node, stop));
  std::vector<topology::TopologyWatcher::Shard> views;
  views.reserve(shards_.size());
  for (const auto& shard : shards_) {
    views.push_back({&shard->runtime.executor, &shard->view});
  }
  watcher_ = std::make_unique<topology::TopologyWatcher>(runtime_, *first.metadata_store, std::move(views));
  watcher_->set_watch_function(std::bind_front(&WatchRelay::watch_records, watch_relay_.get()));
  monitor_->set_watcher(*watcher_);
  CO_RETURN_IF_ERROR(co_await watcher_->start(stop, monitor_->take_verified_listing()));
  CO_RETURN_IF_ERROR(
      co_await watcher_->wait_until_published(*get_topology().find_node(identity_.node), stop));
  first.cql->limit_serving_shards(shards_.size());
  co_await restart_check_.handle_registration(shards_);
  if (is_rolled_back_) {
    CO_RETURN_IF_ERROR(co_await require_full_repairs(first, identity_.node, stop));
    background_tasks_.spawn(finish_rollback_recovery(stop));
  }
  co_return co_await record_files_->save_view();
}

Task<> Node::finish_rollback_recovery(std::stop_token stop) {
  if (co_await run_on_shards(shards_, stop, end_orphan_recovery)) {
    // If the marker stays, the next start repeats the recovery.
    std::ignore = co_await runtime_.file_system.remove_file(get_marker_path(rollback_marker_name));
  }
}

Task<Result<>> Node::start_replicas(std::stop_token stop) {
  const auto is_record_current = [this] { return is_boot_counted_ || monitor_->get_consulted_margin() > 0; };
  if (!is_record_current()) {
    runtime_.logger.warn(
        "the replicas of this node wait until most nodes have answered or the metadata is rebuilt");
  }
  co_await monitor_->get_change_condition().wait_until(is_record_current, stop);
  CO_RETURN_IF_ERROR(check_stop(stop));
  CO_RETURN_IF_ERROR(check_own_record());
  shards_.front()->archive->start();
  const bool is_fenced = co_await shards_.front()->archive->find_fence_request(stop);
  const auto start_shard = [is_fenced](Shard& shard, std::stop_token shard_stop) {
    if (shard.index > 0) {
      shard.archive->start();
    }
    if (is_fenced) {
      shard.archive->refuse_client_writes();
    }
    return shard.replicas->start(std::move(shard_stop));
  };
  CO_RETURN_IF_ERROR(co_await run_on_shards(shards_, stop, start_shard));
  background_tasks_.spawn(start_lifetime_tracking(stop));
  co_return {};
}

// The nodes that have not answered may know of a raised bound that a restore of etcd has lost.
Task<> Node::start_lifetime_tracking(std::stop_token stop) {
  const auto has_majority = [this] { return monitor_->has_consulted_majority(); };
  if (co_await monitor_->get_change_condition().wait_until(has_majority, stop) != WaitStatus::ready) {
    co_return;
  }
  std::ignore = co_await run_on_all_shards([](Shard& shard) -> Task<Result<>> {
    shard.replicas->start_lifetime_tracking();
    co_return {};
  });
}

Task<> Node::stop_replicas() {
  std::ignore = co_await run_on_all_shards([](Shard& shard) -> Task<Result<>> {
    shard.replicas->stop_serving();
    co_return {};
  });
}

Task<Result<>> Node::start_services(std::stop_token stop) {
  // The next steps can change records, so nodes that start together must answer each other meanwhile.
  CO_RETURN_IF_ERROR(co_await rpc_->start(options_.get_listen_endpoint(options_.rpc_port)));
  co_await monitor_->start_exchanges();
  CO_RETURN_IF_ERROR(co_await wait_for_current_records(stop));
  const TimePoint deadline = runtime_.executor.get_deadline(start_step_timeout);
  if (environment_.password_hasher) {
    CO_RETURN_IF_ERROR(co_await run_until_frozen(
        create_superuser(shards_, options_.superuser, background_tasks_.get_stop_token()), stop, deadline));
  }
  // A shard that cannot settle its moves must not keep the operator from rebuilding etcd or removing nodes.
  CO_RETURN_IF_ERROR(
      co_await run_until_frozen(start_replicas(background_tasks_.get_stop_token()), stop, deadline));
  background_tasks_.spawn(monitor_boot_reports(background_tasks_.get_stop_token()));
  // Nodes that boot at the same time have not answered each other.
  background_tasks_.spawn(
      witness_->finish_exchanges(*shards_.front()->rpc, background_tasks_.get_stop_token()));
  background_tasks_.spawn(
      restart_check_.allow_comparisons(shards_, *witness_, background_tasks_.get_stop_token()));
  background_tasks_.spawn(restart_check_.verify_window(shards_, background_tasks_.get_stop_token()));
  position_tracker_->start();
  co_await time_service_.start();
  co_await witness_->wait_for_first_round(stop);
  background_tasks_.spawn(repair::lower_future_horizons(runtime_, *shards_.front()->catalog, identity_.node,
                                                        background_tasks_.get_stop_token()));
  CO_RETURN_IF_ERROR(co_await run_on_all_shards([this](Shard& shard) -> Task<Result<>> {
    shard.repair->start();
    shard.batch_replayer->start();
    shard.backup->start();
    // A rolling restart goes on once this node serves, and must not stop the next node before that.
    co_await shard.repair->wait_for_confirmations();
    const auto get_cql_server = [](const auto& entry) { return entry->cql.get(); };
    shard.cql->start({options_.get_listen_endpoint(options_.cql_port), options_.shard_aware_port,
                      environment_.password_hasher.get(), environment_.uses_tls,
                      std::max(options_.max_client_connection_count / shards_.size(), 1UZ)},
                     shards_ | std::views::transform(get_cql_server) | std::ranges::to<std::vector>());
    co_return {};
  }));
  CO_RETURN_IF_ERROR(shards_.front()->cql->listen());
  election_->start();
  shards_.front()->cql->start_schema_completion(*election_);
  balancer_->start();
  co_return admin_server_->start(options_.get_listen_endpoint(options_.admin_port));
}

}  // namespace tabletdb::server
