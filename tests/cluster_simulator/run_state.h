// What the workload, the actions and the checks of one seed share. They run outside the simulation, between
// its steps, and start tasks on the nodes.
#pragma once

#include <deque>

#include "tests/cluster_simulator/change_counter.h"
#include "tests/cluster_simulator/schema_workload.h"
#include "tests/cluster_simulator/transaction_history.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::simulator {

inline constexpr std::string_view main_keyspace = "main";        // Backed up; its tables are never dropped.
inline constexpr std::string_view scratch_keyspace = "scratch";  // Tables are created and dropped.

struct Configuration {
  test::ClusterOptions cluster;
  std::uint32_t replication_factor = 0;
  std::uint64_t fill_percent = 0;  // Of the disks, before the first fault; at 100 writes are refused.
  std::size_t round_count = 0;
  bool has_faults = false;
  bool has_logged_batches = false;
  bool has_transactions = false;
  std::set<std::string> actions;
};

struct Table {
  TableSchema schema;
  TableHistory history;
  std::vector<PartitionKey> keys;  // By key number.
  std::size_t max_value_bytes = 0;
  Sequence creation_sequence = 0;
  bool is_dropped = false;  // From when the drop is requested.
};

struct BatchRecord {
  std::vector<WriteRecord*> writes;
  bool is_committed = false;  // The client learned that the batch is in the log.
  bool is_rejected = false;
};

struct NodeState {
  TimePoint restart_time;  // A node that is down restarts from this time on.
  bool is_paused = false;
  bool is_retired = false;  // Never restarts.
  Duration clock_offset{};  // At most max_clock_offset.
  Duration clock_error{};   // Added to it, on a minority of the nodes.
};

struct BackupRecord {
  BackupId id;
  Sequence start_sequence = 0;
  bool may_meet_faults = true;
  // The state of the run when the backup was requested.
  WallTime start_time;
  bool was_loss_pending = false;
  std::map<std::string, std::size_t> initial_hit_counts;
};

// A replica that shard `shard` stores.
struct LocalReplica {
  server::Shard* shard;
  std::shared_ptr<storage::TabletReplica> replica;
};

class RunState {
 public:
  explicit RunState(Configuration initial_configuration);

  // Returns a value in [0, count).
  std::size_t draw(std::size_t count) { return random() % count; }
  bool draw_one_in(std::size_t count) { return draw(count) == 0; }
  // Below `limit`; each factor of two down to limit / 64 is about equally likely.
  Duration draw_duration(Duration limit);
  template <typename Range>
  decltype(auto) draw_element(Range&& elements) {
    return *std::ranges::next(std::ranges::begin(elements), draw(std::ranges::size(elements)));
  }
  template <typename T>
  T draw_value(std::initializer_list<T> values) {
    return draw_element(values);
  }
  // Of a node that serves and is not paused; null if there is none.
  server::Shard* draw_shard();
  // The same, or a shard of the cut-off node.
  server::Shard* draw_client_shard();

  [[nodiscard]] TimePoint get_time() { return cluster.get_simulation().get_executor().get_time(); }
  [[nodiscard]] WallTime get_wall_time() { return cluster.get_simulation().get_executor().get_wall_time(); }
  Sequence advance_sequence() { return ++sequence_; }
  // Of the nodes that serve.
  [[nodiscard]] std::vector<server::Shard*> list_shards();
  [[nodiscard]] std::vector<LocalReplica> list_replicas();
  // The machine of `shard`, and whether its process has ended. REQUIRES: it has served.
  [[nodiscard]] std::size_t get_node_index(const server::Shard& shard);
  [[nodiscard]] bool has_crashed(const server::Shard& shard);

  // Also fires the timers and restarts the nodes that are due.
  void run_for(Duration duration);
  void add_timer(Duration delay, std::function<void()> callback);
  void fire_all_timers();
  // Also makes every node that is down due for a restart.
  void end_transient_faults();
  void spawn(server::Shard& shard, std::function<Task<>()> function);
  [[nodiscard]] std::size_t get_task_count() const { return task_count_; }
  void add_node();
  // Adds nodes until the last is in the rack of `node_index`.
  void add_rack_peer(std::size_t node_index);

  void count(const std::string& counter) { ++report.counters[counter]; }
  void add_to_digest(std::uint64_t value);
  // Printed with TABLETDB_LOG=info.
  void log_event(std::string_view message);
  void report_violation(Violation violation);

  const Configuration configuration;
  Random random;
  SeedReport report;
  std::deque<Table> tables;
  std::optional<TableSchema> marker_table;
  std::deque<BatchRecord> batches;
  std::optional<TableSchema> transaction_table;
  std::deque<TransactionHistory> transaction_histories;  // By key.
  std::optional<SchemaWorkload> schema_workload;
  std::deque<NodeState> nodes;
  std::vector<BackupRecord> backups;
  std::set<Timestamp> timestamps;
  bool may_requests_fail = false;
  std::size_t permanent_loss_count = 0;
  std::vector<WallTime> permanent_loss_times;
  bool is_loss_pending = false;  // The last permanent loss has not been rebuilt yet.
  std::map<std::string, TimePoint> first_read_error_times;  // By the path of an SSTable.
  bool has_unreadable_file = false;  // For so long that its node may have given up the replica.
  std::set<std::string> corrupted_file_ids;
  std::optional<std::size_t> scale_in_node;
  std::optional<std::size_t> cut_off_node;  // Is removed without knowing it, and still has clients.

 private:
  Task<> run_task(std::function<Task<>()> function);
  [[nodiscard]] bool is_removed(NodeId node);
  void restart_due_nodes();

  ChangeCounter change_counter_;
  Sequence sequence_ = 0;
  std::size_t task_count_ = 0;
  std::multimap<TimePoint, std::function<void()>> timers_;

 public:
  // Last, because its destructor runs tasks that use the other members.
  test::SimulatedCluster cluster;
};

// An operation or a fault. It does nothing if the cluster's state does not allow it.
struct Action {
  std::string_view name;
  std::size_t weight;
  void (*run)(RunState&);
};

[[nodiscard]] std::span<const Action> list_operations();
// Those that neither change the set of nodes nor start a job.
[[nodiscard]] std::span<const Action> list_tablet_operations();
[[nodiscard]] std::span<const Action> list_faults();

}  // namespace tabletdb::simulator
