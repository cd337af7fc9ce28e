// Measures the leader's memory and longest stall in each job on the backup of a large cluster. The drivers,
// their event loop and disk, RPC, the S3 client and etcd are real; the data shards and the bucket are
// simulated. Each job has a process of its own. docs/reference/large-clusters.md has the results.
#include <csignal>
#include <filesystem>
#include <fstream>

#include <CLI/CLI.hpp>
#include <sys/prctl.h>
#include <sys/wait.h>

#ifdef TABLETDB_USE_MIMALLOC
#include <mimalloc-new-delete.h>
#endif

#include "backup/jobs/job_admission.h"
#include "backup/jobs/job_scheduler.h"
#include "benchmarks/backup/simulated_bucket.h"
#include "benchmarks/backup/simulated_shard.h"
#include "runtime/real_machine.h"
#include "server/node.h"
#include "tests/topology/etcd_cluster.h"
#include "topology/etcd/etcd_store.h"
#include "topology/simulated_metadata_store.h"

namespace tabletdb::backup_benchmark {
namespace {

using backup::BackupContext;

constexpr std::size_t node_count = 60;
constexpr ShardIndex shard_count = 16;
constexpr std::string_view location = "s3://bucket";

struct Environment {
  GeneratedFiles files;
  std::string directory;
  std::string subnet;  // Of the data nodes, on the loopback interface.
  std::vector<std::string> etcd_urls;
  bool is_memory_scarce = false;

  [[nodiscard]] rpc::NodeIdentity get_identity(std::size_t index) const {
    return {ClusterId{1, 1}, NodeId{1, index}, {fmt::format("{}.{}", subnet, index + 1), 17000}};
  }
};

struct Step {
  std::string_view name;
  std::size_t stored_backup_count = 0;
  Task<Result<std::string>> (*run)(BackupContext&, const Environment&) = nullptr;  // Returns a summary.
};

Task<Result<std::string>> create_cluster(BackupContext& context, const Environment& environment) {
  topology::Catalog& catalog = context.catalog;
  CO_RETURN_IF_ERROR(co_await catalog.initialize_cluster("benchmark", {}));
  for (std::size_t index = 0; index < node_count; ++index) {
    const rpc::NodeIdentity identity = environment.get_identity(index);
    const topology::NodeRecord node{.id = identity.node,
                                    .name = fmt::format("node{}", index),
                                    .host = identity.endpoint.host,
                                    .rpc_port = identity.endpoint.port,
                                    .rack = fmt::format("rack{}", index % replication_factor),
                                    .shard_count = shard_count,
                                    .capacity_bytes = 7'000'000'000'000};
    CO_RETURN_IF_ERROR(co_await catalog.register_node(node, {}));
  }
  TableSchema schema{.keyspace = "fleet", .name = "positions"};
  schema.options.initial_tablet_count = environment.files.tablet_count;
  const topology::KeyspaceRecord keyspace{.name = schema.keyspace, .replication_factor = replication_factor};
  CO_RETURN_IF_ERROR(co_await catalog.create_keyspace(keyspace, {}));
  CO_RETURN_IF_ERROR(co_await catalog.create_table(schema, topology::TableState::serving, {}, {}));
  co_return fmt::format("{} tablets on {} shards", environment.files.tablet_count, node_count * shard_count);
}

rpc::CallContext make_call() { return {.deadline = no_deadline}; }

Task<Result<std::string>> run_job(BackupContext& context, Task<Result<backup::JobStatus>> admission) {
  CO_ASSIGN_OR_RETURN(const backup::JobStatus admitted, co_await admission);
  CO_ASSIGN_OR_RETURN(const auto record, co_await context.jobs.find_job(admitted.id, {}));
  backup::RunningJob job(context, record.value(), {});
  co_await drive_job(context, job);
  const backup::JobStatus& status = job.get_record().status;
  if (status.state != backup::JobState::complete) {
    co_return make_error(ErrorCode::io, "the job has not completed: {}", status.message);
  }
  co_return status.message.empty() ? fmt::format("{} files", status.total_bytes / file_bytes)
                                   : status.message;
}

Task<Result<std::string>> take_backup(BackupContext& context, const Environment& /*environment*/) {
  return run_job(context, start_backup(context, {std::string(location)}, make_call()));
}

Task<Result<std::string>> verify_backup(BackupContext& context, const Environment& /*environment*/) {
  return run_job(context, start_verification(context, {std::string(location)}, make_call()));
}

Task<Result<std::string>> restore_backup(BackupContext& context, const Environment& /*environment*/) {
  const backup::StartRestoreRequest request{.location = std::string(location), .target_keyspace = "restored"};
  return run_job(context, start_restore(context, request, make_call()));
}

Task<Result<std::string>> count_backups(BackupContext& context, const Environment& /*environment*/) {
  const backup::ListBackupsRequest request{std::string(location)};
  CO_ASSIGN_OR_RETURN(const auto list, co_await list_backups(context, request, make_call()));
  co_return fmt::format("{} backups", list.backups.size());
}

Task<Result<std::string>> delete_first_backup(BackupContext& context, const Environment& /*environment*/) {
  CO_ASSIGN_OR_RETURN(const auto jobs, co_await context.jobs.list_jobs({}));
  const backup::StartDeletionRequest request{
      std::string(location), std::ranges::min(jobs, {}, &backup::JobRecord::sequence).status.id};
  co_return co_await run_job(context, start_deletion(context, request, make_call()));
}

double read_status_mebibytes(std::string_view field) {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != field;) {
  }
  double kibibyte_count = 0;
  status >> kibibyte_count;
  return kibibyte_count / 1024;
}

double read_thread_milliseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return (static_cast<double>(time.tv_sec) * 1e3) + (static_cast<double>(time.tv_nsec) / 1e6);
}

Task<Result<>> measure_step(BackupContext& context, const Environment& environment, Step step) {
#ifdef TABLETDB_USE_MIMALLOC
  if (environment.is_memory_scarce) {
    mi_option_set(mi_option_purge_delay, 0);
  }
  mi_collect(true);
#endif
  std::ofstream("/proc/self/clear_refs") << 5;  // Resets the peak of the resident memory.
  const double initial_mebibytes = read_status_mebibytes("VmRSS:");
  const TimePoint start_time = context.get_time();
  double stall_milliseconds = 0;
  TaskGroup probe(context.runtime.executor);
  probe.spawn([&]() -> Task<> {
    for (double last_time = read_thread_milliseconds(); !probe.get_stop_token().stop_requested();) {
      co_await sleep_for(200us);
      const double time = read_thread_milliseconds();
      stall_milliseconds = std::max(stall_milliseconds, time - std::exchange(last_time, time));
    }
  });
  const Result<std::string> summary = co_await step.run(context, environment);
  co_await probe.close();
  CO_RETURN_IF_ERROR(summary);
  fmt::println("{}: {:.0f} MiB, longest stall {:.1f} ms, {} s; {}", step.name,
               read_status_mebibytes("VmHWM:") - initial_mebibytes, stall_milliseconds,
               (context.get_time() - start_time) / 1s, *summary);
  co_return {};
}

// The node is a cluster of its own. It provides the disk and the cluster time.
Task<Result<>> run_leader(RealMachine& machine, const Environment& environment, Step step) {
  Runtime& runtime = *machine.get_runtimes().front();
  CO_ASSIGN_OR_RETURN(const auto etcd,
                      topology::create_etcd_store(runtime, machine.get_http_client(), environment.etcd_urls));
  topology::SimulatedMetadataServer node_metadata;
  const rpc::NodeIdentity identity = environment.get_identity(node_count);
  server::Node node({.runtimes = {&runtime},
                     .connect_metadata_store =
                         [&](Runtime&) { return node_metadata.connect(runtime, [] { return true; }); },
                     .get_store_access = [](Runtime&) { return backup::StoreAccess(); }},
                    {.host = identity.endpoint.host, .data_directory = environment.directory + "/leader"});
  topology::TopologyView view;
  topology::Catalog catalog(runtime, *etcd, view);
  Result<> result = co_await node.start({});
  if (result) {
    result = co_await catalog.refresh({});
  }
  if (result) {
    server::Shard& shard = node.get_shard(0);
    rpc::RpcNode rpc({&runtime}, identity);
    SimulatedBucket bucket(runtime.file_system, environment.directory + "/bucket", environment.files,
                           step.stored_backup_count, step.run == take_backup);
    BackupContext context{runtime,
                          *shard.storage,
                          *shard.replicas,
                          *shard.coordinator,
                          catalog,
                          rpc.get_service(0),
                          {{.http_client = &bucket, .s3_credentials = AwsCredentials{"region"}}, {}},
                          {runtime, *etcd}};
    result = co_await measure_step(context, environment, step);
    co_await rpc.close();
  }
  co_await node.close();
  co_return result;
}

// Serves until the process is killed.
Task<Result<>> run_data_nodes(RealMachine& machine, const Environment& environment) {
  std::deque<rpc::RpcNode> nodes;
  std::deque<SimulatedShard> shards;
  for (std::size_t index = 0; index < node_count; ++index) {
    rpc::RpcNode& node = nodes.emplace_back(std::vector(shard_count, machine.get_runtimes().front()),
                                            environment.get_identity(index));
    for (ShardIndex shard = 0; shard < shard_count; ++shard) {
      shards.emplace_back(node.get_service(shard), environment.files);
    }
    CO_RETURN_IF_ERROR(co_await node.start());
  }
  co_await sleep_for(24h);
  co_return {};
}

pid_t start_process(const std::function<Task<Result<>>(RealMachine&)>& function) {
  if (const pid_t child = fork(); child != 0) {
    return child;
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const Logger logger = Logger::create_synchronous(LogLevel::warning);
  const auto machine = RealMachine::create({}, logger);
  Result<> result = machine.transform([](const auto&) {});
  if (result) {
    (*machine)->run_blocking(0, [&]() -> Task<> { result = co_await function(**machine); });
  }
  if (!result) {
    fmt::println(stderr, "{}", result.error());
  }
  std::_Exit(result ? 0 : 1);
}

bool run_steps(const Environment& environment) {
  const std::array steps{Step{"CREATE TABLE", 0, create_cluster},    Step{"first backup", 0, take_backup},
                         Step{"incremental backup", 1, take_backup}, Step{"listing", 2, count_backups},
                         Step{"verification", 2, verify_backup},     Step{"deletion", 2, delete_first_backup},
                         Step{"restore", 2, restore_backup}};
  // It ends with this process.
  start_process([&](RealMachine& machine) { return run_data_nodes(machine, environment); });
  return std::ranges::all_of(steps, [&](const Step& step) {
    const pid_t leader =
        start_process([&](RealMachine& machine) { return run_leader(machine, environment, step); });
    int status = 0;
    const bool has_succeeded = leader > 0 && waitpid(leader, &status, 0) == leader && status == 0;
    std::filesystem::remove_all(environment.directory + "/leader");
    return has_succeeded;
  });
}

}  // namespace
}  // namespace tabletdb::backup_benchmark

int main(int argument_count, char** arguments) {
  tabletdb::backup_benchmark::Environment environment;
  CLI::App application("Measures the leader in the jobs on a large backup. Needs etcd on PATH.");
  application.option_defaults()->always_capture_default();
  application.add_option("--tablets", environment.files.tablet_count, "A power of two")
      ->check(CLI::Range(1, 32768));
  application.add_option("--files-per-replica", environment.files.files_per_replica)
      ->check(CLI::Range(4, 10000));
  application.add_flag("--scarce-memory", environment.is_memory_scarce,
                       "Return freed memory to the kernel at once, as a node does near its limit");
  CLI11_PARSE(application, argument_count, arguments);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const tabletdb::topology::EtcdCluster etcd(1);
  environment.etcd_urls = etcd.get_client_urls();
  environment.directory =
      std::filesystem::temp_directory_path() / fmt::format("tabletdb-backup-benchmark-{}", getpid());
  environment.subnet = fmt::format("127.{}.{}", 100 + (getpid() / 256 % 100), getpid() % 256);
  const bool has_succeeded = tabletdb::backup_benchmark::run_steps(environment);
  std::filesystem::remove_all(environment.directory);
  return has_succeeded ? 0 : 1;
}
