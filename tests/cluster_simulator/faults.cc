// Every transient fault ends by a timer. Permanent losses stay within what the replication factor tolerates.
#include <cerrno>
#include <filesystem>

#include "runtime/system_error.h"
#include "tests/cluster_simulator/operations.h"
#include "topology/metadata_keys.h"

namespace tabletdb::simulator {

namespace {

using test::SimulatedCluster;

// Longer than every gc_grace but the longest, and than a leader's lease.
constexpr Duration max_fault_duration = 16s;
constexpr std::size_t max_permanent_loss_count = 3;
constexpr Duration rebuild_poll_interval = 300ms;

constexpr auto hold_points = std::to_array<const char*>({
    "backup.capture_flushed",
    "backup.handover.adopted",
    "backup.handover.confirmed",
    "balancer.before_commit",
    "repair.before_sync",
    "repair.after_sync",
    "replica.cleanup.before_remove",
    "replica.create.before_create",
    "replica.transfer.before_memtables",
    "replica.incoming.before_forward",
    "replica.transfer.before_write",
    "replica.transfer.before_attach",
    "replica.move.before_begin",
    "replica.move.before_commit",
    "replica.move.before_handoff",
    "replica.move.before_last_forward",
    "replica.transfer.source.before_read_file",
    "replica.merge.before_merge",
    "replica.rebuild.before_fence",
    "replica.transfer.before_compare",
    "replica.rebuild.before_vote",
    "replica.transfer.source.before_snapshot",
    "replica.split.before_finish",
    "storage.compaction.major.before_publish",
    "storage.compaction.regular.before_publish",
    "storage.compaction.split.before_publish",
    "storage.flush.before_publish",
});

std::size_t draw_node(RunState& state) {
  const std::size_t node = state.draw(state.nodes.size());
  state.log_event(fmt::format("on node {} ({})", node, SimulatedCluster::get_host(node)));
  return node;
}

void end_later(RunState& state, std::function<void()> end_fault) {
  const Duration duration = state.draw_duration(max_fault_duration);
  state.log_event(fmt::format("for {} ms", duration / 1ms));
  state.add_timer(duration, std::move(end_fault));
}

void delay_restart(RunState& state, std::size_t node) {
  state.nodes[node].restart_time = state.get_time() + state.draw_duration(max_fault_duration);
}

void cut_power(RunState& state, std::size_t node) {
  state.cluster.crash_node(node);
  delay_restart(state, node);
}

void cut_power_of_one_node(RunState& state) { cut_power(state, draw_node(state)); }

void cut_power_of_all_nodes(RunState& state) {
  for (std::size_t node = 0; node < state.nodes.size(); ++node) {
    state.cluster.crash_node(node);
    state.nodes[node].restart_time = state.get_time() + state.draw_duration(1s);
  }
}

void set_disk_hook(RunState& state, simulation::SimulatedDisk& disk,
                   simulation::SimulatedDisk::FaultHook hook) {
  disk.set_fault_hook(std::move(hook));
  end_later(state, [&disk] { disk.set_fault_hook(nullptr); });
}

// Immediately before one of the next disk operations of a kind; twice, so that recovery is interrupted too.
void cut_power_during_io(RunState& state) {
  const std::size_t node = draw_node(state);
  const std::string_view target =
      state.draw_value({"write", "sync", "sync", "remove", "rename", "link", "sync_directory"});
  set_disk_hook(state, state.cluster.get_disk(node),
                [&state, node, target, remaining_count = 2](std::string_view operation,
                                                            const std::string& path) mutable -> Result<> {
                  if (operation == target && remaining_count > 0 && state.draw_one_in(4)) {
                    --remaining_count;
                    state.log_event(fmt::format("node {} loses power before {} {}", node, operation, path));
                    state.cluster.crash_node(node);
                  }
                  return {};
                });
}

void kill_node(RunState& state) {
  const std::size_t node = draw_node(state);
  state.cluster.kill_node(node);
  delay_restart(state, node);
}

void pause_node(RunState& state) {
  const std::size_t node = draw_node(state);
  const auto set_paused = [&state, node](bool is_paused) {
    state.nodes[node].is_paused = is_paused;
    state.cluster.get_process(node).set_paused(is_paused);
  };
  set_paused(true);
  end_later(state, [set_paused] { set_paused(false); });
}

// A node gives up a replica whose file stays unreadable for 12.75 s, so that is a permanent loss. Returns
// false if it would overlap another one.
bool try_fail_read(RunState& state, const std::string& path) {
  if (!path.starts_with(SimulatedCluster::data_directory) || !path.ends_with(".sst") ||
      state.get_time() - state.first_read_error_times.try_emplace(path, state.get_time()).first->second <
          12s) {
    return true;
  }
  if (!state.is_loss_pending) {
    state.has_unreadable_file = true;
    state.permanent_loss_times.push_back(state.get_wall_time());
  }
  return !state.is_loss_pending;
}

void fail_disk_operations(RunState& state, simulation::SimulatedDisk& disk) {
  const std::string_view target =
      state.draw_value({"", "", "open", "read", "write", "sync", "remove", "sync_directory"});
  const std::size_t period = state.draw_value({1, 4, 30});
  state.log_event(fmt::format("1 in {} operations '{}' fails", period, target));
  set_disk_hook(state, disk, [&state, target, period](std::string_view operation, const std::string& path) {
    const bool is_failing = (target.empty() || operation == target) && state.draw_one_in(period) &&
                            ((operation != "open" && operation != "read") || try_fail_read(state, path));
    return is_failing ? make_file_error(EIO, operation, path) : Result<>();
  });
}

void inject_io_errors(RunState& state) {
  fail_disk_operations(state, state.cluster.get_disk(draw_node(state)));
}

void fail_backup_store(RunState& state) {
  fail_disk_operations(
      state, state.cluster.get_simulation().get_disk(std::string(SimulatedCluster::backup_disk_name)));
}

// Another program takes the free space of the file system.
void exhaust_disk_space(RunState& state) {
  simulation::SimulatedDisk& disk = state.cluster.get_disk(draw_node(state));
  disk.set_capacity(disk.get_used_bytes() + (state.draw(8) * 4 * kibibyte));
  end_later(state, [&] { disk.set_capacity(state.configuration.cluster.disk_capacity_bytes); });
}

// `set_faulty(source, target, is_faulty)` applies to one link, or to all from or to one node, or both.
template <typename Function>
void disturb_links(RunState& state, Function set_faulty) {
  const std::string host = SimulatedCluster::get_host(draw_node(state));
  const std::size_t direction_mask = 1 + state.draw(3);
  const bool has_all_peers = state.draw_one_in(2);
  std::vector<std::pair<std::string, std::string>> links;
  for (std::size_t node = 0; node < state.nodes.size(); ++node) {
    const std::string peer = SimulatedCluster::get_host(node);
    if (peer == host || (!has_all_peers && state.draw_one_in(2))) {
      continue;
    }
    if ((direction_mask & 1U) != 0) {
      links.emplace_back(host, peer);
    }
    if ((direction_mask & 2U) != 0) {
      links.emplace_back(peer, host);
    }
  }
  const auto set_all = [links, set_faulty](bool is_faulty) {
    for (const auto& [source, target] : links) {
      set_faulty(source, target, is_faulty);
    }
  };
  set_all(true);
  end_later(state, [set_all] { set_all(false); });
}

void partition_network(RunState& state) {
  disturb_links(state,
                std::bind_front(&simulation::Simulation::set_link_blocked, &state.cluster.get_simulation()));
}

void delay_messages(RunState& state) {
  const Duration delay = state.draw_duration(300ms);
  disturb_links(state, [&state, delay](const std::string& source, const std::string& target, bool is_slow) {
    state.cluster.get_simulation().set_link_delay(source, target, is_slow ? delay : 0s);
  });
}

// Makes the node a bottleneck, so that its moves take their files from other voters.
void limit_bandwidth(RunState& state) {
  const std::size_t node = draw_node(state);
  const bool is_disk = state.draw_one_in(3);
  const auto set_rate = [&state, node, is_disk](std::uint64_t bytes_per_second) {
    is_disk ? state.cluster.get_disk(node).set_bandwidth(8 * bytes_per_second)
            : state.cluster.get_simulation().set_link_bandwidth(SimulatedCluster::get_host(node),
                                                                bytes_per_second);
  };
  set_rate(64 * kibibyte << state.draw(4));
  end_later(state, [set_rate] { set_rate(0); });
}

void reset_connections(RunState& state) {
  state.cluster.get_simulation().reset_connections(SimulatedCluster::get_host(draw_node(state)));
}

void set_clock_error(RunState& state, std::size_t node, Duration error) {
  state.nodes[node].clock_error = error;
  state.cluster.get_process(node).set_wall_clock_offset(state.nodes[node].clock_offset + error);
}

// The wrong clocks stay a minority if two nodes leave. Half of the errors last until the faults end.
void break_clock(RunState& state) {
  const std::size_t node = draw_node(state);
  const auto member_count = std::ranges::count(state.nodes, false, &NodeState::is_retired);
  const auto wrong_count =
      std::ssize(state.nodes) - std::ranges::count(state.nodes, 0s, &NodeState::clock_error);
  if (state.nodes[node].clock_error == 0s &&
      wrong_count >= std::max(member_count >= 3 ? 1Z : 0Z, (member_count - 3) / 2)) {
    return;
  }
  const Duration error = state.draw_duration(state.draw_value<Duration>({1min, 240h, 240h})) + 15s;
  set_clock_error(state, node, state.draw_one_in(2) ? error : -error);
  state.add_timer(state.draw_one_in(2) ? Duration(24h) : state.draw_duration(max_fault_duration),
                  [&state, node] { set_clock_error(state, node, 0s); });
}

void step_clock(RunState& state) {
  const std::size_t node = draw_node(state);
  const Duration limit = max_clock_offset;
  state.nodes[node].clock_offset = Duration(state.draw(2 * limit.count())) - limit;
  set_clock_error(state, node, state.nodes[node].clock_error);
}

void stop_metadata_server(RunState& state) {
  state.cluster.get_metadata_server().set_available(false);
  end_later(state, [&] { state.cluster.get_metadata_server().set_available(true); });
}

void partition_metadata_server(RunState& state) {
  const std::size_t node = draw_node(state);
  state.cluster.set_metadata_reachable(node, false);
  end_later(state, [&state, node] { state.cluster.set_metadata_reachable(node, true); });
}

void hide_commit_outcomes(RunState& state) {
  state.cluster.get_metadata_server().set_commit_timeout_probability(state.draw_value({0.05, 0.3}));
  end_later(state, [&] { state.cluster.get_metadata_server().set_commit_timeout_probability(0); });
}

void delay_watches(RunState& state) {
  state.cluster.get_metadata_server().set_max_watch_delay(state.draw_duration(2s));
  end_later(state, [&] { state.cluster.get_metadata_server().set_max_watch_delay(10ms); });
}

// Stalls tasks at one sync point on every shard, as a slow disk or a busy core would.
void hold_tasks(RunState& state) {
  const std::string point = state.draw_element(hold_points);
  const auto mode =
      state.draw_value({SyncPoints::HoldMode::cancellable, SyncPoints::HoldMode::uncancellable});
  state.log_event("at " + point);
  for (server::Shard* shard : state.list_shards()) {
    shard->runtime.sync_points.hold(point, mode, 1 + state.draw(3));
    state.add_timer(state.draw_duration(4s), [shard, point] { shard->runtime.sync_points.release(point); });
  }
}

// Returns false if the replication factor does not tolerate one more lost copy. REQUIRES: no RF change
// goes below 3.
bool try_spend_loss(RunState& state) {
  if (state.configuration.replication_factor < 3 || state.is_loss_pending || state.has_unreadable_file ||
      state.permanent_loss_count >= max_permanent_loss_count) {
    return false;
  }
  state.count(state.permanent_loss_count++ == 0 ? "losses.first" : "losses.later");
  state.is_loss_pending = true;
  state.permanent_loss_times.push_back(state.get_wall_time());
  return true;
}

// True if every slot has a voter, and `lost_node` is removed and has neither a replica nor an incoming move.
bool is_rebuilt(const topology::Topology& topology, std::optional<NodeId> lost_node) {
  const topology::NodeRecord* record = lost_node ? topology.find_node(*lost_node) : nullptr;
  if (lost_node && (record == nullptr || !record->is_removed())) {
    return false;
  }
  return std::ranges::all_of(std::views::keys(topology.get_tables()), [&](TableId table) {
    return std::ranges::all_of(topology.list_tablets(table), [&](const topology::TabletPointer& tablet) {
      return tablet->has_only_voters() && !(tablet->move && tablet->move->destination.node == lost_node) &&
             !std::ranges::contains(tablet->replicas, lost_node, &topology::ReplicaLocation::node);
    });
  });
}

// Allows the next permanent loss once the records in etcd show that this one is rebuilt.
struct RebuildWatch {
  RunState& state;
  std::optional<NodeId> lost_node;
  std::function<bool()> has_corrupt_file = [] { return false; };
  std::size_t loss_count = state.permanent_loss_count;
  int remaining_poll_count = 100;

  [[nodiscard]] bool is_pending() const {
    return state.is_loss_pending && state.permanent_loss_count == loss_count;
  }

  void operator()() {
    if (!is_pending() || --remaining_poll_count == 0) {
      return;
    }
    state.add_timer(rebuild_poll_interval, *this);
    server::Shard* shard = state.draw_shard();
    if (shard == nullptr || has_corrupt_file() || !is_rebuilt(*shard->view.get_snapshot(), lost_node)) {
      return;
    }
    state.spawn(*shard, [watch = *this, shard]() -> Task<> {
      const Result<> refreshed = co_await shard->catalog->refresh({});
      if (refreshed && watch.is_pending() && is_rebuilt(*shard->view.get_snapshot(), watch.lost_node)) {
        watch.state.log_event("the permanent loss is rebuilt");
        watch.state.is_loss_pending = false;
      }
    });
  }
};

// REQUIRES: try_spend_loss() has succeeded.
void retire_node(RunState& state, std::size_t node) {
  state.nodes[node].is_retired = true;
  state.add_rack_peer(node);
  update_node(state, state.cluster.get_node_id(node),
              [](topology::NodeRecord& record) { record.state = topology::NodeState::removed; });
  RebuildWatch{state, state.cluster.get_node_id(node)}();
}

// The machine is gone, or only cut off from the operator. A new node takes its place.
void remove_node(RunState& state) {
  const std::size_t node = draw_node(state);
  if (!state.cluster.is_serving(node) || !try_spend_loss(state)) {
    return;
  }
  if (state.draw_one_in(2)) {
    state.cluster.crash_node(node);
  }
  retire_node(state, node);
}

// The node reaches its clients and some peers, but not etcd, so it goes on serving its old records.
void remove_cut_off_node(RunState& state) {
  const std::size_t node = draw_node(state);
  if (!state.cluster.is_serving(node) || !try_spend_loss(state)) {
    return;
  }
  std::vector<std::string> hosts;
  for (std::size_t peer = 0; peer < state.nodes.size(); ++peer) {
    if (peer != node && state.draw_one_in(2)) {
      hosts.push_back(SimulatedCluster::get_host(peer));
    }
  }
  const auto set_cut_off = [&state, node, hosts](bool is_cut_off) {
    state.cut_off_node = is_cut_off ? std::optional(node) : std::nullopt;
    state.cluster.set_metadata_reachable(node, !is_cut_off);
    for (const std::string& host : hosts) {
      state.cluster.get_simulation().set_link_blocked(SimulatedCluster::get_host(node), host, is_cut_off);
    }
  };
  set_cut_off(true);
  state.add_timer(max_fault_duration / 2, [set_cut_off] { set_cut_off(false); });
  retire_node(state, node);
}

void empty_disk(RunState& state) {
  if (try_spend_loss(state)) {
    const std::size_t node = draw_node(state);
    RebuildWatch{state, state.cluster.get_node_id(node)}();
    state.cluster.replace_disk(node);
    delay_restart(state, node);
  }
}

// Removes a log segment or manifest slot, truncates it, or flips a bit of its header.
void damage_log(RunState& state) {
  const std::size_t node = draw_node(state);
  if (!state.cluster.is_serving(node) || !try_spend_loss(state)) {
    return;
  }
  RebuildWatch{state, state.cluster.get_node_id(node)}();
  cut_power(state, node);
  auto image = state.cluster.get_disk(node).create_image();
  auto paths = image.inode_numbers | std::views::keys | std::ranges::to<std::vector>();
  std::erase_if(paths,
                [](const auto& path) { return !path.contains("segment-") && !path.contains("manifest-"); });
  const std::string& path = state.draw_element(paths);
  state.log_event("in " + path);
  Bytes& contents = image.contents.at(image.inode_numbers.at(path));
  if (const std::size_t variant = state.draw(3); variant == 0) {
    image.inode_numbers.erase(path);
  } else if (variant == 1) {
    contents.clear();
  } else {
    contents.at(state.draw(32)) ^= 1;
  }
  state.cluster.replace_disk(node, image);
}

// A rollback is always detectable once etcd has a position beyond the image. The
// second position that changes after the image was sampled after it, so the third is beyond it.
struct PendingRollback {
  RunState& state;
  std::size_t node;
  std::shared_ptr<simulation::SimulatedDisk::Image> image;
  Bytes position = get_published_position();
  int change_count = 0;
  int remaining_poll_count = 50;

  [[nodiscard]] Bytes get_published_position() const {
    const std::string key = topology::format_key(topology::position_prefix, state.cluster.get_node_id(node));
    return state.cluster.get_metadata_server().create_snapshot().values[key];
  }

  void operator()() {
    const Bytes previous_position = std::exchange(position, get_published_position());
    change_count += position == previous_position ? 0 : 1;
    if (change_count == 3) {
      state.log_event(fmt::format("the disk of node {} is rolled back", node));
      state.count("nodes.rolled_back");
      RebuildWatch{state, state.cluster.get_node_id(node)}();
      state.cluster.replace_disk(node, *image);
    } else if (--remaining_poll_count > 0) {
      state.add_timer(300ms, *this);
    } else {
      state.is_loss_pending = false;
    }
  }
};

void roll_back_disk(RunState& state) {
  if (try_spend_loss(state)) {
    const std::size_t node = draw_node(state);
    auto image =
        std::make_shared<simulation::SimulatedDisk::Image>(state.cluster.get_disk(node).create_image());
    PendingRollback{state, node, std::move(image)}();
  }
}

// No position reveals this rollback. The node cannot reach etcd, a second node is down so that writes need
// the first, and then all nodes lose power and their `positions` files. They return in any order.
void roll_back_without_witness(RunState& state) {
  const std::size_t node = draw_node(state);
  if (!state.cluster.is_serving(node) || !try_spend_loss(state)) {
    return;
  }
  RebuildWatch{state, state.cluster.get_node_id(node)}();
  state.cluster.set_metadata_reachable(node, false);
  const auto roll_back = [&state, node](const simulation::SimulatedDisk::Image& old_image) {
    state.log_event(fmt::format("all nodes lose power, and the disk of node {} is rolled back", node));
    state.count("nodes.rolled_back_without_witness");
    for (std::size_t index = 0; index < state.nodes.size(); ++index) {
      cut_power(state, index);
      auto image = index == node ? old_image : state.cluster.get_disk(index).create_image();
      image.inode_numbers.erase(fmt::format("{}/positions", SimulatedCluster::data_directory));
      state.cluster.replace_disk(index, image);
    }
    state.cluster.set_metadata_reachable(node, true);
  };
  cut_power(state, (node + 1 + state.draw(state.nodes.size() - 1)) % state.nodes.size());
  state.add_timer(state.draw_duration(4s) + 100ms,
                  std::bind_front(roll_back, state.cluster.get_disk(node).create_image()));
}

// Starts a copy of a node's disk, at once or when it is stale. The copy has another name, or advertises the
// address of the original, or cannot reach the original.
void clone_disk(RunState& state) {
  const std::size_t node = draw_node(state);
  if (!state.cluster.is_serving(node)) {
    return;
  }
  const auto start_clone = [&state, node, image = state.cluster.get_disk(node).create_image()] {
    const std::size_t variant = state.draw(3);
    const std::string original = SimulatedCluster::get_host(node);
    const std::string host = state.cluster.begin_clone(node, image, [=](server::NodeOptions& options) {
      if (variant == 0) {
        options.name = "clone";
      } else if (variant == 1) {
        options.listen_address = std::exchange(options.host, original);
      }
    });
    state.cluster.get_simulation().set_link_blocked(host, original, variant == 2);
    end_later(state, [&state, host] {
      if (state.cluster.is_clone_serving(host)) {
        state.report_violation({"P1", fmt::format("the clone at {} serves", host)});
      }
      state.cluster.destroy_clone(host);
    });
  };
  state.add_timer(state.draw_one_in(2) ? 0s : state.draw_duration(5s), start_clone);
}

void corrupt_file(RunState& state) {
  simulation::SimulatedDisk& disk = state.cluster.get_disk(draw_node(state));
  auto paths = disk.list_files(std::string(SimulatedCluster::data_directory));
  std::erase_if(paths, [&](const std::string& path) {
    return !path.ends_with(".sst") || disk.get_file_status(path)->size_bytes == 0;
  });
  if (!paths.empty() && try_spend_loss(state)) {
    const std::string& path = state.draw_element(paths);
    state.log_event("in " + path);
    state.corrupted_file_ids.insert(std::filesystem::path(path).stem());
    disk.flip_bit(path, state.draw(disk.get_file_status(path)->size_bytes));
    // A move between shards links the file under the same name.
    RebuildWatch{state, std::nullopt, [&disk, name = path.substr(path.rfind('/'))] {
                   return std::ranges::any_of(
                       disk.list_files(std::string(SimulatedCluster::data_directory)),
                       [&](const std::string& other) { return other.ends_with(name); });
                 }}();
  }
}

constexpr auto faults = std::to_array<Action>({
    {"power_loss", 10, cut_power_of_one_node},
    {"cluster_power_loss", 2, cut_power_of_all_nodes},
    {"power_loss_during_io", 10, cut_power_during_io},
    {"kill", 5, kill_node},
    {"pause", 8, pause_node},
    {"io_errors", 8, inject_io_errors},
    {"enospc", 5, exhaust_disk_space},
    {"backup_store_errors", 3, fail_backup_store},
    {"partition", 10, partition_network},
    {"delay_messages", 6, delay_messages},
    {"limit_bandwidth", 8, limit_bandwidth},
    {"reset_connections", 8, reset_connections},
    {"clock_step", 6, step_clock},
    {"wrong_clock", 8, break_clock},
    {"etcd_outage", 2, stop_metadata_server},
    {"etcd_partition", 5, partition_metadata_server},
    {"etcd_unknown_commits", 5, hide_commit_outcomes},
    {"etcd_slow_watches", 4, delay_watches},
    {"hold_tasks", 20, hold_tasks},
    {"remove_node", 3, remove_node},
    {"remove_cut_off_node", 4, remove_cut_off_node},
    {"empty_disk", 3, empty_disk},
    {"roll_back_disk", 3, roll_back_disk},
    {"roll_back_without_witness", 4, roll_back_without_witness},
    {"damage_log", 2, damage_log},
    {"clone_disk", 3, clone_disk},
    {"corrupt_file", 3, corrupt_file},
    {"etcd_restore", 0, nullptr},  // A phase of its own.
});

}  // namespace

std::span<const Action> list_faults() { return faults; }

}  // namespace tabletdb::simulator
