// Measures the inputs of power_loss_simulator: what the requests of a start cost three real etcd members, and
// how long a real node takes to restart, with the records of 1,000 nodes. The other nodes refuse connections.
// It prints the simulator's options.
#include <filesystem>

#include <CLI/CLI.hpp>

#include "benchmarks/scale/stopwatch.h"
#include "runtime/real_machine.h"
#include "runtime/run_on.h"
#include "server/node.h"
#include "topology/etcd/etcd_store.h"

namespace tabletdb::boot_benchmark {
namespace {

using scale_benchmark::Stopwatch;

constexpr std::size_t node_count = 1000;
constexpr ShardIndex shard_count = 16;
constexpr std::uint64_t capacity_bytes = 4096 * mebibyte;
constexpr std::uint32_t tablets_per_table = 32768;
constexpr std::size_t request_concurrency = 8;

// The node has the machine's first shards, and the benchmark the last.
class Benchmark {
 public:
  explicit Benchmark(RealMachine& machine) : machine_(machine) {}
  ~Benchmark() { std::filesystem::remove_all(directory_); }

  Task<Result<>> run_steps(std::size_t table_count) {
    CO_RETURN_IF_ERROR(co_await create_cluster(table_count));
    CO_RETURN_IF_ERROR(co_await measure_requests());
    CO_RETURN_IF_ERROR(co_await measure_watches());
    const Stopwatch listing_stopwatch(etcd_);
    CO_ASSIGN_OR_RETURN(const auto listing,
                        co_await store_->list_prefix(std::string(topology::watched_prefix), {}));
    const double listing_seconds = listing_stopwatch.get_wall_seconds();
    print_etcd_cost("record", listing_stopwatch, listing.entries.size());
    CO_RETURN_IF_ERROR(co_await start_node());  // It creates its replicas and saves the records.
    co_await stop_node();
    const Stopwatch stopwatch(etcd_);
    CO_RETURN_IF_ERROR(co_await start_node());
    fmt::println("--start-seconds {:.1f}", stopwatch.get_wall_seconds() - listing_seconds);
    co_return co_await measure_copy();
  }

  Task<> stop_node() {
    if (node_) {
      co_await run_on(get_node_executor(), [this] { return node_->close(); });
      node_.reset();
    }
  }

 private:
  [[nodiscard]] Executor& get_node_executor() { return machine_.get_runtimes().front()->executor; }
  Result<std::unique_ptr<topology::MetadataStore>> connect_etcd(Runtime& runtime) {
    return topology::create_etcd_store(runtime, machine_.get_http_client(), etcd_.get_client_urls());
  }
  static void print_etcd_cost(std::string_view name, const Stopwatch& stopwatch, std::size_t count) {
    fmt::println("--{}-us {:.0f}", name, stopwatch.get_etcd_seconds() * 1e6 / static_cast<double>(count));
  }

  Task<Result<>> start_node() {
    std::vector<Runtime*> runtimes = machine_.get_runtimes();
    runtimes.pop_back();
    node_.emplace(server::NodeEnvironment{runtimes, std::bind_front(&Benchmark::connect_etcd, this),
                                          [](Runtime&) { return backup::StoreAccess(); }},
                  server::NodeOptions{
                      .host = host_, .data_directory = directory_, .disk_capacity_bytes = capacity_bytes});
    return run_on(get_node_executor(), [this] { return node_->start({}); });
  }

  Task<Result<>> create_cluster(std::size_t table_count) {
    CO_RETURN_IF_ERROR(co_await start_node());
    co_await stop_node();
    for (std::size_t index = 1; index < node_count; ++index) {
      const topology::NodeRecord node{.id = NodeId::generate(runtime_.random),
                                      .name = fmt::format("node{}", index),
                                      .host = host_,
                                      .rpc_port = static_cast<std::uint16_t>(10000 + index),
                                      .rack = fmt::format("rack{}", index % 3),
                                      .shard_count = shard_count,
                                      .capacity_bytes = capacity_bytes};
      CO_RETURN_IF_ERROR(co_await catalog_.register_node(node, {}));
    }
    const topology::KeyspaceRecord keyspace{.name = "fleet", .replication_factor = 3};
    CO_RETURN_IF_ERROR(co_await catalog_.create_keyspace(keyspace, {}));
    for (std::size_t index = 0; index < table_count; ++index) {
      TableSchema schema{.keyspace = keyspace.name, .name = fmt::format("positions{}", index)};
      schema.options.initial_tablet_count = tablets_per_table;
      CO_RETURN_IF_ERROR(co_await catalog_.create_table(schema, topology::TableState::serving, {}, {}));
    }
    co_return {};
  }

  Task<Result<>> write_key(std::size_t /*index*/) {
    topology::Transaction transaction{{{.key = std::string(topology::freeze_key)}},
                                      {{key_, Bytes(150, 'x')}}};
    CO_ASSIGN_OR_RETURN(revision_, co_await store_->commit(std::move(transaction), {}));
    co_return {};
  }

  Task<Result<>> read_key(std::size_t /*index*/) {
    CO_RETURN_IF_ERROR(co_await store_->get_value(key_, {}));
    co_return {};
  }

  Task<Result<>> measure_requests() {
    constexpr std::size_t request_count = 10'000;
    const std::array requests{std::pair("commit", &Benchmark::write_key),
                              std::pair("read", &Benchmark::read_key)};
    for (const auto& [name, send_request] : requests) {
      const Stopwatch stopwatch(etcd_);
      CO_RETURN_IF_ERROR(co_await for_each_concurrently(
          std::views::iota(0UZ, request_count), request_concurrency, std::bind_front(send_request, this)));
      print_etcd_cost(name, stopwatch, request_count);
    }
    co_return {};
  }

  // The next change follows when every watch has the last, so etcd sends each event in a message of its own.
  Task<Result<>> measure_watches() {
    constexpr std::size_t watch_count = 200;
    constexpr std::size_t change_count = 200;
    std::size_t event_count = 0;
    Condition received;
    Result<> result = co_await write_key(0);
    const topology::Revision start_revision = revision_ - 1;
    TaskGroup watches(runtime_.executor);
    const auto count_events = [&](const topology::Listing& changes) {
      event_count += changes.entries.size();
      received.notify_all();
    };
    const Stopwatch creation_stopwatch(etcd_);
    for (std::size_t index = 0; index < watch_count; ++index) {
      watches.spawn([&]() -> Task<> {
        co_await store_->watch_prefix(key_, start_revision, count_events, watches.get_stop_token());
      });
    }
    co_await received.wait_until([&] { return event_count >= watch_count || !result; }, {});
    print_etcd_cost("watch", creation_stopwatch, watch_count);
    const Stopwatch stopwatch(etcd_);
    for (std::size_t index = 0; index < change_count && result; ++index) {
      event_count = 0;
      result = co_await write_key(index);
      co_await received.wait_until([&] { return event_count >= watch_count || !result; }, {});
    }
    print_etcd_cost("event", stopwatch, watch_count * change_count);
    co_await watches.close();
    co_return result;
  }

  Task<Result<>> measure_copy() {
    rpc::RpcNode rpc({&runtime_},
                     {view_.get_snapshot()->get_cluster().id, NodeId::generate(runtime_.random), {}});
    const ShardAddress address = view_.get_snapshot()->find_node(node_->get_id())->get_address(0);
    co_await sleep_for(20s);  // The node becomes the leader, and verifies its mirror.
    const Stopwatch stopwatch(etcd_);
    Result<server::ListingPage> page;
    for (server::ListingPageRequest request; page && !page->is_last; ++request.page_index) {
      const rpc::CallOptions options{.channel = rpc::Channel::bulk};
      page = co_await rpc.get_service(0).call(address, request, options);
    }
    co_await rpc.close();
    CO_RETURN_IF_ERROR(page);
    fmt::println("--copy-seconds {:.2f}", stopwatch.get_wall_seconds());
    co_return {};
  }

  RealMachine& machine_;
  Runtime& runtime_ = *machine_.get_runtimes().back();
  topology::EtcdCluster etcd_{3};
  std::unique_ptr<topology::MetadataStore> store_ = connect_etcd(runtime_).value();
  topology::TopologyView view_;
  topology::Catalog catalog_{runtime_, *store_, view_};
  std::string host_ = fmt::format("127.{}.{}.1", 100 + (getpid() / 256 % 100), getpid() % 256);
  std::string directory_ =
      std::filesystem::temp_directory_path() / fmt::format("tabletdb-boot-benchmark-{}", getpid());
  std::string key_ = "benchmark/key";
  topology::Revision revision_ = 0;
  std::optional<server::Node> node_;
};

Result<> run_benchmark(std::size_t table_count) {
  const Logger logger = Logger::create_synchronous(LogLevel::error);
  ASSIGN_OR_RETURN(const auto machine, RealMachine::create({.shard_count = shard_count + 1}, logger));
  Benchmark benchmark(*machine);
  Result<> result;
  machine->run_blocking(shard_count, [&]() -> Task<> {
    result = co_await benchmark.run_steps(table_count);
    co_await benchmark.stop_node();
  });
  return result;
}

}  // namespace
}  // namespace tabletdb::boot_benchmark

int main(int argument_count, char** arguments) {
  std::size_t table_count = 16;
  CLI::App application("Prints the options of power_loss_simulator for this machine. Needs etcd on PATH.");
  application.add_option("--tables", table_count, "Each has 32,768 tablets")->capture_default_str();
  CLI11_PARSE(application, argument_count, arguments);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  if (const auto result = tabletdb::boot_benchmark::run_benchmark(table_count); !result) {
    fmt::println(stderr, "{}", result.error());
    return 1;
  }
}
