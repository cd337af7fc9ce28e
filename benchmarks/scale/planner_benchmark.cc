// Times the plans of a scale-out by a third, and the delay that they cause to the requests of the leader's
// shard. It needs no etcd: the records are only in memory. docs/reference/sizing.md has the results.
#include <ranges>

#include <CLI/CLI.hpp>
#ifdef TABLETDB_USE_MIMALLOC
#include <mimalloc-new-delete.h>
#endif

#include "balancer/planner.h"
#include "benchmarks/scale/data_nodes.h"
#include "benchmarks/scale/stopwatch.h"
#include "runtime/real_machine.h"
#include "runtime/run_on.h"
#include "topology/replica_allocator.h"

namespace tabletdb::scale_benchmark {
namespace {

constexpr Duration request_interval = 200us;

struct Options {
  std::size_t node_count = 1000;
  std::size_t table_count = 16;
  std::size_t plan_count = 3;
  int load_percent = 0;
  bool plans_on_shard = false;
};

void add_nodes(topology::Topology& topology, std::size_t node_count, Random& random) {
  topology::TopologyUpdate update;
  for (std::size_t index = topology.get_nodes().size(); index < node_count; ++index) {
    update.nodes.emplace_back(create_node_record(index, random)).version = 1;
  }
  topology.apply(update);
}

Task<> add_table(topology::Topology& topology, Random& random) {
  const topology::KeyspaceRecord keyspace{.version = 1,
                                          .name = fmt::format("keyspace{}", topology.get_tables().size()),
                                          .replication_factor = replication_factor};
  topology::TableRecord table{
      .version = 1,
      .schema = {.id = TableId::generate(random), .keyspace = keyspace.name, .name = "positions"}};
  table.schema.options.initial_tablet_count = tablets_per_table;
  topology::TopologyUpdate update{.keyspaces = {keyspace},
                                  .tables = {std::make_shared<topology::TableRecord>(table)}};
  for (auto& replicas :
       co_await topology::allocate_replicas(topology, tablets_per_table, replication_factor, random)) {
    const TabletRange range{.depth = std::countr_zero(tablets_per_table), .index = update.tablets.size()};
    update.tablets.push_back(
        std::make_shared<topology::TabletRecord>(1, table.schema.id, range, std::move(replicas)));
  }
  topology.apply(update);
}

// Commits each move of `plan`.
void apply_plan(topology::Topology& topology, const balancer::Plan& plan) {
  topology::TopologyUpdate update;
  for (const balancer::ActiveMove& move : plan.moves) {
    topology::TabletRecord tablet = move.tablet;
    tablet.replicas[tablet.move->slot] = tablet.move->destination;
    tablet.move.reset();
    ++tablet.version;
    update.tablets.push_back(std::make_shared<topology::TabletRecord>(std::move(tablet)));
  }
  topology.apply(update);
}

// Requests arrive at a fixed rate, and each occupies the core. A delay counts from the arrival.
Task<> serve_requests(int load_percent, std::vector<Duration>& delays, std::stop_token stop) {
  using std::chrono::steady_clock;
  for (TimePoint arrival_time = steady_clock::now(); load_percent > 0 && !stop.stop_requested();
       arrival_time += request_interval) {
    if (arrival_time > steady_clock::now()) {
      co_await sleep_until(arrival_time, stop);
    }
    const TimePoint start_time = steady_clock::now();
    delays.push_back(start_time - arrival_time);
    while (steady_clock::now() < start_time + request_interval * load_percent / 100) {
    }
    co_await maybe_yield();
  }
}

// Runs `function` beside the requests, and prints one line.
template <typename Function>
Task<> measure(Runtime& runtime, const Options& options, std::string name, Function function) {
  std::vector<Duration> delays;
  TaskGroup requests(runtime.executor);
  requests.spawn(serve_requests(options.load_percent, delays, requests.get_stop_token()));
  const double start_seconds = read_clock(CLOCK_MONOTONIC);
  const double shard_seconds = read_clock(CLOCK_THREAD_CPUTIME_ID);
  co_await run_in_class(SchedulingClass::flush, function);
  const double seconds = read_clock(CLOCK_MONOTONIC) - start_seconds;
  fmt::print("{}: {:.0f} ms; shard CPU {:.0f}%", name, seconds * 1e3,
             (read_clock(CLOCK_THREAD_CPUTIME_ID) - shard_seconds) / seconds * 100);
  co_await requests.close();
  std::ranges::sort(delays);
  if (!delays.empty()) {
    fmt::print("; request delay: p50 {} µs, p99 {} µs, maximum {} µs", delays[delays.size() / 2] / 1us,
               delays[delays.size() * 99 / 100] / 1us, delays.back() / 1us);
  }
  fmt::println("");
}

Task<> run_plans(Runtime& runtime, const Options& options) {
  Random random;
  topology::Topology topology;
  add_nodes(topology, options.node_count * 3 / 4, random);
  for (std::size_t index = 0; index < options.table_count; ++index) {
    co_await add_table(topology, random);
  }
  const double mean_tablet_bytes =
      compute_mean_tablet_bytes(topology.get_nodes().size(), options.table_count);
  add_nodes(topology, options.node_count, random);
  co_await measure(runtime, options, "no plan", []() -> Task<> { co_await sleep_for(1s); });
  balancer::MoveHistory history;
  balancer::Plan plan;
  for (std::size_t index = 1; index <= options.plan_count; ++index) {
    const TimePoint now = runtime.executor.get_time();
    const balancer::ClusterLoads loads = co_await report_loads(topology, mean_tablet_bytes, now);
    const auto compute_plan = [&]() -> Task<> {
      history.record_moves(plan.moves, topology, now);
      plan = co_await balancer::compute_plan({topology, loads, history, now}, random);
      history.record_schedule(plan.schedule);
    };
    co_await measure(runtime, options, fmt::format("plan {}", index), [&] {
      return run_on(options.plans_on_shard ? runtime.executor : runtime.control_executor, compute_plan);
    });
    fmt::println("  {} moves started, {} scheduled", plan.moves.size(), plan.schedule.moves->size());
    apply_plan(topology, plan);
  }
}

}  // namespace
}  // namespace tabletdb::scale_benchmark

int main(int argument_count, char** arguments) {
  using namespace tabletdb;
  scale_benchmark::Options options;
  CLI::App application("Measures the planner in a scale-out, and its effect on the leader's requests.");
  application.option_defaults()->always_capture_default();
  application.add_option("--nodes", options.node_count, "After the scale-out")->check(CLI::Range(12, 10000));
  application.add_option("--tables", options.table_count, "Each has 98,304 replicas")
      ->check(CLI::PositiveNumber);
  application.add_option("--plans", options.plan_count)->check(CLI::PositiveNumber);
  application.add_option("--load", options.load_percent, "The percentage of the shard that requests use")
      ->check(CLI::Range(0, 100));
  application.add_flag("--on-shard", options.plans_on_shard, "Plan on the shard, for comparison");
  CLI11_PARSE(application, argument_count, arguments);
  const auto machine = RealMachine::create({}, Logger::create_synchronous(LogLevel::warning));
  if (!machine) {
    fmt::println(stderr, "{}", machine.error());
    return 1;
  }
  (*machine)->run_blocking(
      0, [&] { return scale_benchmark::run_plans(*(*machine)->get_runtimes().front(), options); });
}
