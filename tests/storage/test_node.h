// The storage of one simulated node, with blocking calls for tests and a reference model of what each
// incarnation must hold.
#pragma once

#include <deque>
#include <map>
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/simulation.h"
#include "storage/files/file_registry.h"
#include "storage/shard_storage.h"
#include "storage/tablet/replica_importer.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb::storage {

using ReplicaPointer = std::shared_ptr<TabletReplica>;
using Dataset = std::map<PartitionKey, Partition>;

MATCHER(IsOk, "") {  // NOLINT(readability-identifier-naming)
  *result_listener << (arg ? "" : arg.error().message);
  return arg.has_value();
}
using test::FailsWith;

// Ends the test if `result` is an error, because the caller cannot go on without the value.
template <typename T>
T get_value(Result<T> result) {
  if (!result) {
    throw std::runtime_error(result.error().message);
  }
  if constexpr (!std::is_void_v<T>) {
    return *std::move(result);
  }
}

[[nodiscard]] Partition create_insert(Token token, Bytes clustering_key, Bytes value, Liveness liveness);
[[nodiscard]] Partition create_partition_deletion(Token token, Tombstone deletion);
void merge_into(Dataset& dataset, const Partition& partition);
[[nodiscard]] Dataset get_visible_data(Dataset dataset, WallSeconds now);

struct NodeOptions {
  std::uint64_t seed = 1;
  std::uint64_t capacity_bytes = 32 * mebibyte;
  std::size_t shard_count = 1;
  std::uint64_t memory_bytes = 64 * mebibyte;
  std::size_t max_open_file_count = 64;
  Timestamp min_purged_write_time = no_timestamp;  // The timestamps of these tests are a counter.
  Duration scrub_period{};
};

// The value of a background task, once it has ended.
template <typename T>
using Outcome = std::shared_ptr<std::optional<T>>;

class TestNode {
 public:
  explicit TestNode(const NodeOptions& options = {});
  ~TestNode();

  // Starts a process, and opens every shard.
  [[nodiscard]] Result<> start();
  // Releases the sync points, closes every shard and waits for the background tasks.
  void stop();
  void crash_and_restart();

  [[nodiscard]] ShardStorage& get_storage(std::size_t shard_index = 0) { return *shards_.at(shard_index); }
  [[nodiscard]] DurablePins& get_durable_pins(std::size_t shard_index = 0) {
    return get_storage(shard_index).get_durable_pins();
  }
  [[nodiscard]] FileRegistry& get_file_registry(std::size_t shard_index = 0) {
    return get_storage(shard_index).get_file_registry();
  }
  [[nodiscard]] DiskBudget& get_budget() { return *budget_; }
  [[nodiscard]] simulation::Simulation& get_simulation() { return simulation_; }
  [[nodiscard]] simulation::SimulatedProcess& get_process() { return *process_; }
  [[nodiscard]] simulation::SimulatedDisk& get_disk() { return simulation_.get_disk(host); }
  // All shards run on the first shard's runtime.
  [[nodiscard]] Runtime& get_runtime() { return process_->get_runtime(); }
  [[nodiscard]] SyncPoints& get_sync_points() { return get_runtime().sync_points; }
  [[nodiscard]] Random& get_random() { return simulation_.get_random(); }
  [[nodiscard]] TimePoint get_time() { return get_runtime().executor.get_time(); }
  [[nodiscard]] WallSeconds get_wall_seconds() { return get_runtime().executor.get_wall_seconds(); }

  template <typename T>
  T run(Task<T> task) {
    return simulation_.run(get_runtime().executor, [&] { return std::move(task); });
  }
  template <typename T>
  Outcome<T> run_in_background(Task<T> task) {
    const auto outcome = std::make_shared<std::optional<T>>();
    tasks_->spawn(store_outcome(std::move(task), outcome));
    return outcome;
  }
  void run_for(Duration duration) { simulation_.run_for(duration); }
  [[nodiscard]] bool run_until(const std::function<bool()>& is_satisfied, Duration timeout = 60s) {
    return simulation_.run_until(is_satisfied, timeout);
  }
  template <typename T>
  T wait_for(const Outcome<T>& outcome) {
    EXPECT_TRUE(run_until([&] { return outcome->has_value(); }));
    return std::move(*outcome).value();
  }
  void wait_until_held(const std::string& sync_point, std::size_t task_count = 1);
  // Fails the operations with this name on paths that contain `path_part`.
  void fail_operations(std::string operation, std::string path_part, std::size_t failure_count = SIZE_MAX);
  void clear_faults();

  // With a new incarnation.
  ReplicaPointer create_replica(TabletRange range = {}, std::size_t shard_index = 0);
  // The replica of this run with the same incarnation and first token.
  [[nodiscard]] ReplicaPointer find_successor(const ReplicaPointer& replica);
  [[nodiscard]] std::vector<ReplicaPointer> list_replicas(IncarnationId incarnation);

  [[nodiscard]] Timestamp get_next_timestamp() { return ++last_timestamp_; }
  [[nodiscard]] Bytes create_random_bytes(std::size_t size);
  // Has a random token and an incompressible value.
  [[nodiscard]] Partition create_random_insert(TabletRange range, std::size_t value_bytes,
                                               std::uint32_t ttl_seconds = 0);
  [[nodiscard]] Partition create_deletion(const Partition& partition);

  Task<Result<LoggedWrite>> log_write(IncarnationId incarnation, Partition partition,
                                      SpacePriority priority = SpacePriority::write,
                                      Duration retry_timeout = 5s);
  // Logs and applies; a success is added to the model.
  Task<Result<>> write_partition(IncarnationId incarnation, Partition partition,
                                 SpacePriority priority = SpacePriority::write);
  void write(const ReplicaPointer& replica, const Partition& partition);
  // Writes random inserts concurrently, and returns them.
  std::vector<Partition> write_rows(const ReplicaPointer& replica, std::size_t row_count,
                                    std::size_t value_bytes = 100, std::uint32_t ttl_seconds = 0);
  void flush(const ReplicaPointer& replica);
  void write_and_flush(const ReplicaPointer& replica, std::size_t flush_count, std::size_t row_count = 20,
                       std::size_t value_bytes = 100);
  void run_major_compaction(const ReplicaPointer& replica);
  // The children get record version 9.
  void complete_split(const ReplicaPointer& replica);
  void add_backup_pins(BackupId backup, const ReplicaPointer& replica);
  // Stages a copy of the file on a shard, and finishes it.
  Task<Result<std::unique_ptr<StagedFile>>> stage_copy(const FilePin& file, std::size_t shard_index = 0);

  [[nodiscard]] Dataset& get_model(IncarnationId incarnation) { return models_[incarnation]; }
  // Reads all replicas of the incarnation in pages, with tombstones.
  Task<Result<Dataset>> read_dataset(IncarnationId incarnation);
  // The same for the replicas that `find_replica` returns for the tokens of `command`.
  static Task<Result<Dataset>> read_dataset(ReadCommand command,
                                            std::function<ReplicaPointer(Token)> find_replica);
  [[nodiscard]] Dataset read_stored_data(const ReplicaPointer& replica);
  [[nodiscard]] testing::AssertionResult matches_model(const ReplicaPointer& replica);

  [[nodiscard]] std::vector<FileInfo> list_live_files(const ReplicaPointer& replica);
  [[nodiscard]] std::vector<std::string> list_data_files();
  // Flushes, and waits for compactions. Then the disk must hold exactly the live and the backed-up files, and
  // the budget must equal its use.
  [[nodiscard]] testing::AssertionResult has_consistent_space();

  static constexpr const char* host = "10.0.0.1";

 private:
  template <typename T>
  static Task<> store_outcome(Task<T> task, Outcome<T> outcome) {
    outcome->emplace(co_await task);
  }
  [[nodiscard]] ShardStorage& find_shard(IncarnationId incarnation);

  NodeOptions options_;
  std::deque<Bytes> logged_partitions_;  // A LoggedWrite refers to its bytes.
  simulation::Simulation simulation_;
  simulation::SimulatedProcess* process_ = nullptr;
  std::unique_ptr<DiskBudget> budget_;
  std::vector<std::unique_ptr<ShardStorage>> shards_;
  std::unique_ptr<TaskGroup> tasks_;
  std::map<IncarnationId, Dataset> models_;
  Timestamp last_timestamp_ = 1000;
};

// Merges the part of the finished files that lies within the replica's range into it, as a restore does.
Task<Result<>> import_files(TabletReplica& replica, DiskBudget& budget,
                            std::vector<std::unique_ptr<StagedFile>> files);

}  // namespace tabletdb::storage
