// Scales a cluster out by a third with the real planner, tablet map and etcd, and simulated data nodes whose
// moves take no time. docs/reference/sizing.md has the results.
#include <ranges>

#include <CLI/CLI.hpp>
#include <malloc.h>

#include "balancer/planner.h"
#include "benchmarks/scale/data_nodes.h"
#include "benchmarks/scale/relay_load.h"
#include "benchmarks/scale/stopwatch.h"
#include "runtime/real_machine.h"
#include "runtime/run_on.h"
#include "topology/etcd/etcd_protocol.h"
#include "topology/etcd/etcd_store.h"
#include "topology/metadata_recovery.h"

namespace tabletdb::scale_benchmark {
namespace {

using topology::TabletChange;

constexpr std::size_t transaction_concurrency = 8;

struct Options {
  std::size_t node_count = 1000;
  std::size_t table_count = 16;
  std::size_t etcd_member_count = 3;
  std::vector<std::size_t> watcher_counts{16};
  std::uint32_t step_seconds = 60;
};

// Shard 0 of the machine is the balancer's, 1 that of the data nodes, 2 a relay's, and 3 that of its
// followers.
class Benchmark {
 public:
  Benchmark(Options options, RealMachine& machine, HttpClient& watch_client)
      : options_(std::move(options)), machine_(machine), watch_client_(watch_client) {}

  Task<Result<>> run_steps() {
    CO_RETURN_IF_ERROR(co_await create_cluster());
    CO_ASSIGN_OR_RETURN(const topology::Listing listing, co_await measure_listing());
    CO_RETURN_IF_ERROR(co_await measure_map(listing));
    CO_RETURN_IF_ERROR(co_await leader_.watcher.start({}, listing));
    CO_RETURN_IF_ERROR(co_await run_on(nodes_.runtime.executor, [&] {
      committer_.emplace(nodes_);
      return nodes_.watcher.start({}, listing);
    }));
    CO_RETURN_IF_ERROR(co_await register_nodes(get_initial_node_count(), options_.node_count));
    for (const std::size_t watcher_count : options_.watcher_counts) {
      CO_RETURN_IF_ERROR(co_await measure_moves(watcher_count));
    }
    co_return {};
  }

  Task<> close() {
    co_await leader_.watcher.close();
    co_await run_on(nodes_.runtime.executor, [this]() -> Task<> {
      co_await nodes_.watcher.close();
      if (committer_) {
        co_await committer_->close();
      }
    });
  }

 private:
  MetadataShard connect_shard(std::size_t index) {
    Runtime& runtime = *machine_.get_runtimes()[index];
    return {
        runtime,
        topology::create_etcd_store(runtime, machine_.get_http_client(), etcd_.get_client_urls()).value()};
  }

  [[nodiscard]] std::size_t get_initial_node_count() const { return options_.node_count * 3 / 4; }
  [[nodiscard]] std::size_t get_replica_count() const {
    return options_.table_count * tablets_per_table * replication_factor;
  }

  Task<Result<>> register_nodes(std::size_t first_index, std::size_t end_index) {
    const auto register_node = [this](std::size_t index) {
      return leader_.catalog.register_node(create_node_record(index, leader_.runtime.random), {});
    };
    co_return co_await for_each_concurrently(std::views::iota(first_index, end_index),
                                             transaction_concurrency, register_node);
  }

  Task<Result<>> create_cluster() {
    CO_RETURN_IF_ERROR(co_await leader_.catalog.initialize_cluster("benchmark", {}));
    CO_RETURN_IF_ERROR(co_await register_nodes(0, get_initial_node_count()));
    const auto create_table = [this](std::size_t index) -> Task<Result<>> {
      TableSchema schema{.keyspace = fmt::format("keyspace{}", index), .name = "positions"};
      schema.options.initial_tablet_count = tablets_per_table;
      const topology::KeyspaceRecord keyspace{.name = schema.keyspace,
                                              .replication_factor = replication_factor};
      CO_RETURN_IF_ERROR(co_await leader_.catalog.create_keyspace(keyspace, {}));
      CO_RETURN_IF_ERROR(
          co_await leader_.catalog.create_table(schema, topology::TableState::serving, {}, {}));
      co_return {};
    };
    CO_RETURN_IF_ERROR(co_await for_each_concurrently(std::views::iota(0UZ, options_.table_count),
                                                      transaction_concurrency, create_table));
    fmt::println("{} to {} nodes, {} replicas", get_initial_node_count(), options_.node_count,
                 get_replica_count());
    co_return {};
  }

  Task<Result<topology::Listing>> measure_listing() {
    const Stopwatch stopwatch(etcd_);
    CO_ASSIGN_OR_RETURN(topology::Listing listing,
                        co_await leader_.store->list_prefix(std::string(topology::watched_prefix), {}));
    std::size_t byte_count = 0;
    for (const topology::KeyValue& entry : listing.entries) {
      byte_count += entry.key.size() + entry.value->size();
    }
    fmt::println("listing: {} records of {} bytes in {:.2f} s; CPU: node {:.2f} s, etcd {:.2f} s",
                 listing.entries.size(), byte_count / listing.entries.size(), stopwatch.get_wall_seconds(),
                 stopwatch.get_thread_seconds(), stopwatch.get_etcd_seconds());
    co_return listing;
  }

  static std::size_t get_allocated_bytes() {
    const auto statistics = mallinfo2();
    return statistics.uordblks + statistics.hblkhd;
  }

  Task<Result<>> measure_map(const topology::Listing& listing) {
    constexpr int update_count = 100'000;
    const std::size_t initial_bytes = get_allocated_bytes();
    std::array<topology::TopologyView, shard_count> views;
    const auto describe_shard = [this](topology::TopologyView& view) {
      return topology::TopologyWatcher::Shard{&leader_.runtime.executor, &view};
    };
    topology::TopologyWatcher watcher(
        leader_.runtime, *leader_.store,
        views | std::views::transform(describe_shard) | std::ranges::to<std::vector>());
    CO_RETURN_IF_ERROR(co_await watcher.start({}, listing));
    co_await watcher.close();
    fmt::println("map: {} MiB on a node of {} shards", (get_allocated_bytes() - initial_bytes) / mebibyte,
                 shard_count);
    const topology::TopologyUpdate records = topology::list_records(*views.front().get_snapshot());
    const Stopwatch stopwatch(etcd_);
    for (int index = 1; index <= update_count; ++index) {
      topology::TabletRecord tablet = *records.tablets[leader_.runtime.random() % records.tablets.size()];
      tablet.version += index;
      views.front().apply(std::move(tablet));
    }
    fmt::println("map update: {:.1f} µs; CPU {:.1f} µs", stopwatch.get_wall_seconds() * 1e6 / update_count,
                 stopwatch.get_thread_seconds() * 1e6 / update_count);
    co_return {};
  }

  Task<> compute_plan() {
    const auto topology = leader_.view.get_snapshot();
    const TimePoint now = leader_.runtime.executor.get_time();
    const double mean_tablet_bytes =
        compute_mean_tablet_bytes(get_initial_node_count(), options_.table_count);
    const balancer::ClusterLoads loads = co_await report_loads(*topology, mean_tablet_bytes, now);
    Random random(leader_.runtime.random());
    co_await run_on(leader_.runtime.control_executor, [&]() -> Task<> {
      const Stopwatch stopwatch(etcd_);
      history_.record_moves(plan_.moves, *topology, now);
      plan_ = co_await balancer::compute_plan({*topology, loads, history_, now}, random);
      history_.record_schedule(plan_.schedule);
      fmt::println("plan: {} changes in {:.0f} ms; CPU {:.0f} ms", plan_.changes.size(),
                   stopwatch.get_wall_seconds() * 1e3, stopwatch.get_thread_seconds() * 1e3);
    });
    unstarted_changes_ = plan_.changes;
  }

  // Starts some moves of the plan, and returns when the balancer's watch has delivered their commits.
  Task<Result<>> run_moves() {
    constexpr std::size_t max_move_count = 4000;
    const auto changes = unstarted_changes_.first(std::min(unstarted_changes_.size(), max_move_count));
    unstarted_changes_ = unstarted_changes_.subspan(changes.size());
    const auto commit_batch = [this](std::span<const TabletChange> batch) -> Task<Result<>> {
      for (bool is_retry = false;; is_retry = true) {
        const Result<> result = co_await leader_.catalog.change_tablets({batch.begin(), batch.end()}, {});
        if (result || (is_retry && result.error().code == ErrorCode::conflict)) {
          co_return {};
        }
        if (!is_transient(result.error().code)) {
          co_return result;
        }
      }
    };
    CO_RETURN_IF_ERROR(co_await for_each_concurrently(
        changes | std::views::chunk(topology::Catalog::max_tablet_change_count), transaction_concurrency,
        commit_batch));
    for (const TabletChange& change : changes) {
      const auto has_ended = [&] {
        return !leader_.view.get_snapshot()
                    ->find_tablet(change.expected.table, change.expected.range.get_first_token())
                    ->move;
      };
      co_await leader_.view.get_change_condition().wait_until(has_ended, {});
    }
    co_return {};
  }

  // A node's watch, which only counts the bytes that it receives.
  Task<> count_watch_bytes(std::string url, topology::Revision revision, std::size_t& byte_count,
                           std::stop_token stop) {
    HttpRequest request{
        .method = "POST",
        .url = url + "/v3/watch",
        .body = topology::etcd::format_watch_request(std::string(topology::watched_prefix), revision + 1),
        .timeout = 0s,
        .on_body = [&](BytesView bytes) { byte_count += bytes.size(); }};
    const Result<HttpResponse> response = co_await watch_client_.send(std::move(request), stop);
    if (!response && !stop.stop_requested()) {
      fmt::println("a watch has failed: {}", response.error());
    }
  }

  Task<Result<>> measure_moves(std::size_t watcher_count) {
    constexpr Duration idle_timeout = 1s;
    CO_ASSIGN_OR_RETURN(const auto listing,
                        co_await leader_.store->list_prefix(std::string(topology::cluster_key), {}));
    std::size_t watch_bytes = 0;
    TaskGroup watchers(leader_.runtime.executor);
    for (std::size_t index = 0; index < watcher_count; ++index) {
      watchers.spawn(count_watch_bytes(etcd_.get_client_urls()[index % options_.etcd_member_count],
                                       listing.revision, watch_bytes, watchers.get_stop_token()));
    }
    RelayLoad relay(*machine_.get_runtimes()[2], *machine_.get_runtimes()[3],
                    std::move(connect_shard(2).store), etcd_);
    Result<> result = co_await relay.start(listing.revision, options_.node_count);
    const Stopwatch stopwatch(etcd_);
    while (result && stopwatch.get_wall_seconds() < options_.step_seconds) {
      if (unstarted_changes_.empty()) {
        co_await compute_plan();
      }
      if (unstarted_changes_.empty()) {
        break;
      }
      result = co_await run_moves();
    }
    // The step lasts until the slowest watch has caught up.
    double seconds = 0;
    for (std::size_t previous_bytes = SIZE_MAX; std::exchange(previous_bytes, watch_bytes) != watch_bytes;) {
      seconds = stopwatch.get_wall_seconds();
      co_await sleep_for(idle_timeout);
    }
    co_await watchers.close();
    const MoveCounts counts = co_await run_on(
        nodes_.runtime.executor, [this]() -> Task<MoveCounts> { co_return committer_->take_counts(); });
    const auto move_count = static_cast<double>(counts.move_count);
    fmt::println(
        "{} watchers: {} moves ({} repeated), {:.0f} moves/s; for each move {:.2f} ms of etcd CPU and {:.0f} "
        "bytes to each watcher",
        watcher_count, counts.move_count, counts.repeated_move_count, move_count / seconds,
        stopwatch.get_etcd_seconds() * 1e3 / move_count,
        static_cast<double>(watch_bytes) / watcher_count / move_count);
    co_await relay.close_and_print(counts.move_count);
    co_return result;
  }

  Options options_;
  RealMachine& machine_;
  HttpClient& watch_client_;
  topology::EtcdCluster etcd_{options_.etcd_member_count};
  MetadataShard leader_ = connect_shard(0);
  MetadataShard nodes_ = connect_shard(1);
  std::optional<MoveCommitter> committer_;
  balancer::MoveHistory history_;
  balancer::Plan plan_;
  std::span<const TabletChange> unstarted_changes_;
};

Result<> run_benchmark(const Options& options) {
  const Logger logger = Logger::create_synchronous(LogLevel::warning);
  ASSIGN_OR_RETURN(const auto machine, RealMachine::create({.shard_count = 4}, logger));
  // The watches get their own HTTP client, so that they do not delay the transactions.
  ASSIGN_OR_RETURN(const auto watch_machine, RealMachine::create({}, logger));
  Benchmark benchmark(options, *machine, watch_machine->get_http_client());
  Result<> result;
  machine->run_blocking(0, [&]() -> Task<> {
    result = co_await benchmark.run_steps();
    co_await benchmark.close();
  });
  return result;
}

}  // namespace
}  // namespace tabletdb::scale_benchmark

int main(int argument_count, char** arguments) {
  tabletdb::scale_benchmark::Options options;
  CLI::App application("Measures the planner, the tablet map and etcd in a scale-out. Needs etcd on PATH.");
  application.option_defaults()->always_capture_default();
  application.add_option("--nodes", options.node_count, "After the scale-out")->check(CLI::Range(12, 10000));
  application.add_option("--tables", options.table_count, "Each has 98,304 replicas")
      ->check(CLI::PositiveNumber);
  application.add_option("--etcd-members", options.etcd_member_count)->check(CLI::Range(1, 7));
  application
      .add_option("--watchers", options.watcher_counts,
                  "Watches of etcd in each step; a cluster has 16 relays")
      ->check(CLI::PositiveNumber);
  application.add_option("--step-seconds", options.step_seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  if (const auto result = tabletdb::scale_benchmark::run_benchmark(options); !result) {
    fmt::println(stderr, "{}", result.error());
    return 1;
  }
}
