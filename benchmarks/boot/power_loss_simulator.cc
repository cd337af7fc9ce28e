// Cuts the power of a large simulated cluster, and times its return. The nodes run the production code, with
// one shard and a fraction of the tablets. The simulator gives computation no duration, so the CPU time of
// etcd and of the nodes is added from the measurements of boot_benchmark. docs/reference/large-clusters.md
// has the results.
#include <CLI/CLI.hpp>

#include "tests/support/etcd_cost_model.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration step_duration = 100ms;
constexpr Duration report_interval = 10s;

struct PowerLossOptions {
  std::uint64_t seed = 1;
  std::size_t node_count = 1000;
  std::size_t polling_node_count = 8;
  std::uint32_t tablet_count = 524288;
  std::uint32_t simulated_tablet_count = 1024;
  double timeout_seconds = 300;
  double power_return_seconds = 0;
  double start_seconds = 8.5;
  double copy_seconds = 4.8;
  std::size_t etcd_core_count = 12;
  std::uint32_t read_microseconds = 1200;
  std::uint32_t record_microseconds = 30;
  std::uint32_t commit_microseconds = 2900;
  std::uint32_t watch_microseconds = 720;
  std::uint32_t event_microseconds = 180;
};

Duration convert_seconds(double seconds) { return std::chrono::round<Duration>(Seconds(seconds)); }

// Delays each task that reaches a sync point of one process.
class SyncPointDelay {
 public:
  SyncPointDelay(SyncPoints& points, std::string name, Duration delay)
      : points_(&points), name_(std::move(name)), delay_(delay) {
    points_->hold(name_);
  }

  void release_if_due(TimePoint now) {
    if (points_->get_held_count(name_) == 0) {
      points_->hold(name_);
      release_time_.reset();
    } else if (!release_time_) {
      release_time_ = now + delay_;
    } else if (now >= *release_time_) {
      points_->release(name_);
    }
  }

 private:
  SyncPoints* points_;
  std::string name_;
  Duration delay_;
  std::optional<TimePoint> release_time_;
};

class PowerLoss {
 public:
  explicit PowerLoss(PowerLossOptions options) : options_(options) {}

  // Returns false if the cluster has not returned in time, or with all rows.
  bool run_scenario() {
    add_nodes();
    const TableSchema table = cluster_.create_table("rows", 3, options_.simulated_tablet_count);
    cluster_.get_simulation().run_for(5s);
    RowMap rows = generate_rows(0);
    cluster_.write_rows(table, rows);
    cut_power();
    if (!restart_nodes()) {
      return false;
    }
    RowMap later_rows = generate_rows(1);
    cluster_.write_rows(table, later_rows);
    report_progress("writes to all tablets have succeeded");
    rows.merge(later_rows);
    const bool has_all_rows = cluster_.read_all_rows(table) == rows;
    fmt::println("{} rows {}", rows.size(),
                 has_all_rows ? "were read back" : "were written, but others were read");
    return has_all_rows && count_new_hits("server.metadata_frozen") == 0;
  }

 private:
  [[nodiscard]] TimePoint get_time() { return cluster_.get_simulation().get_executor().get_time(); }
  [[nodiscard]] std::size_t count_new_hits(const std::string& sync_point) {
    return cluster_.get_hit_counts()[sync_point] - initial_hit_counts_[sync_point];
  }

  // One in each tablet.
  [[nodiscard]] RowMap generate_rows(std::int64_t position) const {
    const auto depth = static_cast<std::uint8_t>(std::bit_width(options_.simulated_tablet_count - 1));
    std::set<TabletRange> ranges;
    RowMap rows;
    for (std::int64_t key = 0; ranges.size() < 1UZ << depth; ++key) {
      if (ranges.insert(TabletRange::from_token(make_partition_key(key).token, depth)).second) {
        rows[{key, position}] = fmt::format("value {} of key {}", position, key);
      }
    }
    return rows;
  }

  // After a power loss all nodes poll each other, for the cluster time and for the drivers' UP events.
  // Simulating those million connections takes minutes for each second, so most nodes only respond.
  void disable_peer_polls(std::size_t index) {
    if (index >= options_.polling_node_count) {
      cluster_.get_process(index).get_runtime().sync_points.hold("clock.before_exchange");
      cluster_.get_process(index).get_runtime().sync_points.hold("cql.before_node_probes");
    }
  }

  void add_nodes() {
    while (cluster_.get_node_count() < options_.node_count) {
      disable_peer_polls(cluster_.begin_add_node());
    }
    for (std::size_t index = 0; index < options_.node_count; ++index) {
      if (!cluster_.get_simulation().run_until([&] { return cluster_.is_serving(index); })) {
        abort_test(Error{.message = fmt::format("node {} did not join", index)});
      }
    }
    fmt::println("{} nodes have joined", options_.node_count);
  }

  void cut_power() {
    for (std::size_t index = 0; index < options_.node_count; ++index) {
      cluster_.crash_node(index);
    }
    cluster_.get_simulation().run_for(1min);
    etcd_.set_costs({options_.etcd_core_count, options_.read_microseconds * 1us,
                     options_.record_microseconds * 1us, options_.commit_microseconds * 1us,
                     options_.watch_microseconds * 1us, options_.event_microseconds * 1us,
                     options_.tablet_count / options_.simulated_tablet_count});
    initial_hit_counts_ = cluster_.get_hit_counts();
    start_time_ = get_time();
  }

  void start_node(std::size_t index) {
    cluster_.begin_restart_node(index);
    disable_peer_polls(index);
    SyncPoints& points = cluster_.get_process(index).get_runtime().sync_points;
    delays_.emplace_back(points, "server.records_loaded", convert_seconds(options_.start_seconds));
    // Two copies share the core of their source.
    delays_.emplace_back(points, "server.listing.first_page_received",
                         2 * convert_seconds(options_.copy_seconds));
  }

  bool restart_nodes() {
    const Duration start_interval = convert_seconds(options_.power_return_seconds) / options_.node_count;
    for (std::size_t started_count = 0, serving_count = 0; serving_count < options_.node_count;) {
      while (started_count < options_.node_count &&
             get_time() >= start_time_ + (started_count * start_interval)) {
        start_node(started_count++);
      }
      cluster_.get_simulation().run_for(step_duration);
      for (SyncPointDelay& delay : delays_) {
        delay.release_if_due(get_time());
      }
      serving_count = std::ranges::count_if(std::views::iota(0UZ, started_count),
                                            std::bind_front(&SimulatedCluster::is_serving, &cluster_));
      if ((get_time() - start_time_) % report_interval == 0s || serving_count == options_.node_count) {
        report_progress(fmt::format("{} nodes serve", serving_count));
      }
      if (get_time() > start_time_ + convert_seconds(options_.timeout_seconds)) {
        return false;
      }
    }
    return true;
  }

  void report_progress(std::string_view state) {
    fmt::println("{:.1f} s: {}; {} listings, {} copies; etcd: {:.0f} CPU-seconds, longest queue {} ms",
                 Seconds(get_time() - start_time_).count(), state,
                 count_new_hits("topology.all_records_listed"), count_new_hits("server.listing.copied"),
                 Seconds(etcd_.get_cpu_time()).count(), etcd_.get_max_queue_delay() / 1ms);
  }

  PowerLossOptions options_;
  EtcdCostModel etcd_;
  SimulatedCluster cluster_{{.seed = options_.seed,
                             .node_count = std::min(options_.node_count, options_.polling_node_count),
                             .shard_count = 1,
                             .disk_capacity_bytes = 16 * mebibyte,
                             .rack_count = 3,
                             .wrap_metadata_store = std::bind_front(&EtcdCostModel::wrap_store, &etcd_)}};
  std::map<std::string, std::size_t> initial_hit_counts_;
  std::vector<SyncPointDelay> delays_;
  TimePoint start_time_;
};

}  // namespace
}  // namespace tabletdb::test

int main(int argument_count, char** arguments) {
  tabletdb::test::PowerLossOptions options;
  CLI::App application("Times the return of a simulated cluster from a complete power loss.");
  application.option_defaults()->always_capture_default();
  application.add_option("--seed", options.seed);
  application.add_option("--nodes", options.node_count)->check(CLI::Range(3, 10000));
  application.add_option("--polling-nodes", options.polling_node_count, "Those that poll all others")
      ->check(CLI::Range(3, 10000));
  application.add_option("--tablets", options.tablet_count, "For the costs of etcd")
      ->check(CLI::Range(32768, 1 << 24));
  application.add_option("--simulated-tablets", options.simulated_tablet_count, "A power of two")
      ->check(CLI::Range(1, 32768));
  application.add_option("--timeout-seconds", options.timeout_seconds);
  application.add_option("--power-return-seconds", options.power_return_seconds,
                         "From the first machine to the last");
  application.add_option("--start-seconds", options.start_seconds, "A node's start, without its listing");
  application.add_option("--copy-seconds", options.copy_seconds, "A copy of the records from a peer")
      ->check(CLI::Range(0.0, 9.0));
  application.add_option("--etcd-cores", options.etcd_core_count, "Of all members")
      ->check(CLI::PositiveNumber);
  application.add_option("--read-us", options.read_microseconds, "CPU time of etcd for a read");
  application.add_option("--record-us", options.record_microseconds, "The same for each listed record");
  application.add_option("--commit-us", options.commit_microseconds, "The same for each changed key");
  application.add_option("--watch-us", options.watch_microseconds, "The same for a new watch");
  application.add_option("--event-us", options.event_microseconds, "The same for each event of each watch");
  CLI11_PARSE(application, argument_count, arguments);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  return tabletdb::test::PowerLoss(options).run_scenario() ? 0 : 1;
}
