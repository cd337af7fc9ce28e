// Random operations, I/O errors, full disks, damaged files and power losses on two shards, checked against a
// reference model.
#include <deque>

#include "model/reconcile.h"
#include "simulation/random_choice.h"
#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

constexpr std::size_t partition_count = 48;
constexpr std::uint64_t capacity_bytes = 16 * mebibyte;
const BackupId history_backup{1, 1};

struct Table {
  TableId id;
  std::size_t shard_index = 0;
  CompactionOptions options;
  Dataset model;
  std::map<std::uint64_t, Partition> uncertain_writes;  // Started but not applied; a restart may apply them.
};

RangeKey get_key(const ReplicaPointer& replica) {
  return {replica->get_descriptor().incarnation, replica->get_descriptor().range};
}

class RandomHistory {
 public:
  explicit RandomHistory(std::uint64_t seed)
      : node_({.seed = seed, .capacity_bytes = capacity_bytes, .shard_count = 2, .max_open_file_count = 8}) {
    for (const CompactionStrategy strategy :
         {CompactionStrategy::size_tiered, CompactionStrategy::time_window}) {
      tables_.push_back({node_.create_replica()->get_descriptor().table, 0, {strategy, 30s}});
    }
    std::ranges::generate(tokens_, [&] { return static_cast<Token>(node_.get_random()()); });
    resume();
  }
  ~RandomHistory() {
    node_.clear_faults();
    held_writes_.clear();
    node_.get_sync_points().release_all();
    wait_for_operations();
  }

  void run(std::size_t step_count, std::map<std::string, std::size_t>& hit_counts) {
    for (std::size_t step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      run_step(tables_[choose(tables_.size())]);
      node_.run_for(std::chrono::microseconds(choose(choose(10) == 0 ? 200'000 : 2000)));
      check_durable_positions();
      if (step + 1 == step_count) {
        verify_nothing_leaked();
        node_.get_process().crash();
      }
      if (node_.get_process().has_crashed()) {
        for (auto& [name, count] : hit_counts) {
          count += node_.get_sync_points().get_hit_count(name);
        }
        recover();
      }
    }
    node_.clear_faults();
    node_.get_sync_points().release_all();
    EXPECT_TRUE(node_.has_consistent_space());
  }

 private:
  std::uint64_t choose(std::uint64_t count) { return simulation::choose_below(node_.get_random(), count); }
  ShardStorage& get_storage(const Table& table) { return node_.get_storage(table.shard_index); }
  void start_operation(Task<Result<>> task) {
    operations_.push_back(node_.run_in_background(std::move(task)));
  }
  void wait_for_operations() {
    for (const auto& operation : std::exchange(operations_, {})) {
      std::ignore = node_.wait_for(operation);
    }
  }

  // In token order.
  std::vector<ReplicaPointer> list_replicas(const Table& table) {
    std::vector<ReplicaPointer> replicas = get_storage(table).list_replicas();
    std::erase_if(replicas, [&](const ReplicaPointer& replica) {
      return replica->get_descriptor().table != table.id || unused_keys_.contains(get_key(replica));
    });
    std::ranges::sort(replicas, {},
                      [](const auto& replica) { return get_key(replica).range.get_first_token(); });
    return replicas;
  }

  ReplicaPointer find_replica(const Table& table, Token token) {
    std::vector<ReplicaPointer> replicas = list_replicas(table);
    std::erase_if(replicas, [&](const auto& replica) { return !get_key(replica).range.contains(token); });
    EXPECT_EQ(replicas.size(), 1) << "a replica was lost, or a removed one has returned";
    return replicas.at(0);
  }

  Result<Dataset> read_table(const Table& table) {
    return node_.run(TestNode::read_dataset({}, [&](Token token) { return find_replica(table, token); }));
  }

  void check_durable_positions() {
    for (const auto& [shard_index, previous] : std::views::enumerate(durable_positions_)) {
      const DurablePosition position = node_.get_storage(shard_index).get_durable_position();
      EXPECT_TRUE(position.includes(std::exchange(previous, position)));
    }
  }

  void run_step(Table& table) {
    const std::vector<ReplicaPointer> replicas = list_replicas(table);
    ASSERT_FALSE(replicas.empty());
    const ReplicaPointer& replica = replicas[choose(replicas.size())];
    const std::uint64_t choice = choose(113);
    if (choice < 55) {
      for (std::uint64_t count = 1 + choose(8); count > 0; --count) {
        start_operation(write(table));
      }
    } else if (choice < 63) {
      start_operation(flush(replica));
    } else if (choice < 68) {
      replica->get_compactions().request_major();
    } else if (choice < 73) {
      replica->get_compactions().set_paused(choose(3) == 0);
    } else if (choice < 76) {
      get_storage(table).set_compaction_rate(choose(2) * 300 * kibibyte);
    } else if (choice < 82) {
      advance_horizon(replicas);
    } else if (choice < 86) {
      start_operation(split(get_storage(table), replica));
    } else if (choice < 88) {
      start_operation(raise_fence(table, replica));
    } else if (choice < 90) {
      start_operation(toggle_backup_pins(get_storage(table).get_durable_pins(), replica));
    } else if (choice < 93) {
      resolve_held_write();
    } else if (choice < 94) {
      move_range(table, {}, choose(2), &RandomHistory::copy_replica);
    } else if (choice < 97) {
      move_range(table, get_key(replica).range, table.shard_index, &RandomHistory::copy_replica);
    } else if (choice < 102) {
      start_operation(flush(replica));
      node_.run_for(std::chrono::microseconds(choose(3000)));
      start_operation(merge(table));
    } else if (choice < 103) {
      damage_and_rebuild(table);
    } else if (choice < 104) {
      start_outage();
    } else if (choice < 106) {
      verify_writes_resume(table);
    } else if (choice < 107) {
      stall_flush(table, replica);
    } else {
      verify(table);
    }
  }

  // Timestamps are unique and out of order, but newer than every tombstone behind the horizon.
  Timestamp choose_timestamp() {
    max_timestamp_ += 100'000;
    const Timestamp lag = choose(3) == 0 ? choose((max_timestamp_ - min_timestamp_) / 100'000) * 100'000 : 0;
    return max_timestamp_ - lag + static_cast<Timestamp>(++write_count_);
  }

  Partition create_mutation() {
    const Token token = tokens_[choose(partition_count)];
    const Bytes key(1, static_cast<char>('a' + choose(12)));
    const Tombstone deletion{choose_timestamp(), node_.get_wall_seconds()};
    Partition partition = create_partition_deletion(token, {});
    if (const std::uint64_t choice = choose(40); choice == 0) {
      partition.deletion = deletion;
    } else if (choice == 1) {
      partition.range_tombstones = {{{key, "m"}, deletion}};
    } else if (choice < 7) {
      partition.rows = {{.clustering_key = key, .deletion = deletion}};
    } else {
      const std::uint32_t ttl_seconds = choose(4) == 0 ? 1 + choose(5) : 0;
      const WallSeconds expiry_time = deletion.deletion_time + std::chrono::seconds(ttl_seconds);
      partition =
          create_insert(token, key, node_.create_random_bytes(choose(choose(30) == 0 ? 12000 : 1500)),
                        {deletion.timestamp, ttl_seconds, ttl_seconds > 0 ? expiry_time : WallSeconds()});
      if (choice == 7) {
        partition.static_cells = std::exchange(partition.rows, {}).front().cells;
      }
    }
    return partition;
  }

  Task<Result<>> write(Table& table) {
    const Partition partition = create_mutation();
    const std::uint64_t number = write_count_;
    table.uncertain_writes[number] = partition;
    const DurablePosition position = get_storage(table).get_durable_position();
    const IncarnationId incarnation = get_key(find_replica(table, partition.key.token)).incarnation;
    // A retry would be a new write, which a fence that was raised meanwhile does not revoke.
    Result<LoggedWrite> result = co_await node_.log_write(incarnation, partition, SpacePriority::write, 0s);
    if (!result && result.error().code == ErrorCode::disk_full) {
      node_.get_sync_points().mark("test.write_refused");
      table.uncertain_writes.erase(number);
    }
    CO_ASSIGN_OR_RETURN(LoggedWrite logged, std::move(result));
    EXPECT_GT(get_storage(table).get_durable_position().log, position.log);
    if (choose(40) == 0 && held_writes_.size() < 2) {
      held_writes_.push_back({&table, number, partition, std::move(logged)});
      co_return {};
    }
    co_return apply({&table, number, partition, std::move(logged)});
  }

  struct HeldWrite {
    Table* table;
    std::uint64_t number;
    Partition partition;
    LoggedWrite logged;
  };

  Result<> apply(HeldWrite write) {
    const ReplicaPointer replica = find_replica(*write.table, write.partition.key.token);
    if (Result<> result = replica->apply(std::move(write.logged)); !result) {
      EXPECT_THAT(result, FailsWith(ErrorCode::closed));
      return result;
    }
    write.table->uncertain_writes.erase(write.number);
    merge_into(write.table->model, write.partition);
    return {};
  }

  void resolve_held_write() {
    if (!held_writes_.empty()) {
      if (choose(2) == 0) {
        std::ignore = apply(std::move(held_writes_.front()));
      }
      held_writes_.pop_front();
    }
  }

  void advance_horizon(const std::vector<ReplicaPointer>& replicas) {
    // Writes that have a timestamp must have reached the storage.
    node_.run_for(std::chrono::milliseconds(1 + choose(1500)));
    min_timestamp_ = max_timestamp_;
    for (const ReplicaPointer& replica : replicas) {
      replica->get_compactions().set_purge_horizon(node_.get_wall_seconds());
    }
  }

  static Task<Result<>> flush(ReplicaPointer replica) { co_return co_await replica->flush({}); }

  // The second request finds the first attempt overdue.
  void stall_flush(Table& table, const ReplicaPointer& replica) {
    node_.get_sync_points().hold("storage.flush.before_publish", SyncPoints::HoldMode::cancellable, 1);
    start_operation(release_sync_points_after(1200ms));
    start_operation(flush(replica));
    node_.run_for(1100ms);
    std::ignore = node_.run(write(table));
    start_operation(flush(replica));
  }

  static Task<Result<>> split(ShardStorage& storage, ReplicaPointer replica) {
    if (replica->is_split_ready()) {
      co_return co_await storage.finish_split(replica, 1);
    }
    if (replica->get_descriptor().range.depth >= 3) {
      co_return {};
    }
    co_return co_await replica->begin_split();
  }

  Task<Result<>> merge(Table& table) {
    const std::vector<ReplicaPointer> replicas = list_replicas(table);
    // A later split could repeat the key of an unused replica.
    if (replicas.size() < 2 || !unused_keys_.empty()) {
      co_return {};
    }
    const std::size_t first_index = choose(replicas.size());
    for (std::size_t offset = 0; offset < replicas.size(); ++offset) {
      const std::size_t index = (first_index + offset) % (replicas.size() - 1);
      const RangeKey lower = get_key(replicas[index]);
      const RangeKey upper = get_key(replicas[index + 1]);
      if (lower.range.get_parent() == upper.range.get_parent()) {
        CO_RETURN_IF_ERROR(
            co_await get_storage(table).merge_replicas(replicas[index], replicas[index + 1], 1));
        node_.get_sync_points().mark(lower.incarnation == upper.incarnation ? "test.merged_one_incarnation"
                                                                            : "test.merged_two_incarnations");
        break;
      }
    }
    co_return {};
  }

  Task<Result<>> raise_fence(Table& table, ReplicaPointer replica) const {
    const std::uint64_t last_number = write_count_;
    CO_RETURN_IF_ERROR(co_await replica->raise_fence(last_number));
    std::erase_if(table.uncertain_writes, [&](const auto& write) {
      return write.first <= last_number && replica->get_descriptor().range.contains(write.second.key.token);
    });
    co_return {};
  }

  static Task<Result<>> toggle_backup_pins(DurablePins& pins, ReplicaPointer replica) {
    std::vector<FileId> pinned_files;
    for (const DurablePin& pin : pins.list_pins()) {
      pinned_files.push_back(pin.file.id);
    }
    if (!pinned_files.empty()) {
      co_return co_await pins.release_pins(history_backup, pinned_files);
    }
    CO_ASSIGN_OR_RETURN(const ReplicaSnapshot snapshot,
                        replica->get_exporter().take_snapshot(FileHolder::durable_pin));
    co_return co_await pins.add_pins(history_backup, replica->get_descriptor().table, snapshot.files);
  }

  // Copies a snapshot as a move does, into the single replica of a new incarnation.
  Task<Result<>> copy_replica(const Table& /*table*/, ReplicaPointer source, ReplicaPointer destination,
                              std::size_t shard_index) {
    CO_ASSIGN_OR_RETURN(const ReplicaSnapshot snapshot,
                        source->get_exporter().take_snapshot(FileHolder::stream));
    std::vector<std::unique_ptr<StagedFile>> files;
    for (const FilePin& file : snapshot.files) {
      auto stage = choose(2) == 0
                       ? node_.stage_copy(file, shard_index)
                       : node_.get_storage(shard_index).stage_link(file.get_info(), file.get_path());
      CO_ASSIGN_OR_RETURN(files.emplace_back(), co_await stage);
    }
    ReplicaImporter importer(*destination);
    auto attach = choose(4) == 0 ? import_files(*destination, node_.get_storage(shard_index).get_budget(),
                                                std::move(files))
                                 : importer.attach_files(std::move(files));
    CO_RETURN_IF_ERROR(co_await attach);
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto chunk, co_await snapshot.unflushed->read_chunk());
      if (!chunk) {
        co_return {};
      }
      CO_RETURN_IF_ERROR(
          co_await node_.write_partition(destination->get_descriptor().incarnation, chunk->partition));
    }
  }

  Task<Result<>> copy_model(const Table& table, ReplicaPointer /*source*/, ReplicaPointer destination,
                            std::size_t /*shard_index*/) {
    for (const auto& [key, partition] : table.model) {
      if (get_key(destination).range.contains(key.token)) {
        CO_RETURN_IF_ERROR(co_await node_.write_partition(get_key(destination).incarnation, partition));
      }
    }
    co_return {};
  }

  // Replaces the replicas that overlap `range` by one of a new incarnation.
  void move_range(Table& table, TabletRange range, std::size_t shard_index,
                  decltype(&RandomHistory::copy_model) copy) {
    wait_for_operations();
    held_writes_.clear();
    std::vector<ReplicaPointer> sources = list_replicas(table);
    std::erase_if(sources, [&](const auto& source) { return !get_key(source).range.overlaps(range); });
    // A merge may have ended since the range was chosen.
    range = std::min(range, get_key(sources.at(0)).range);
    const RangeKey key{IncarnationId::generate(node_.get_random()), range};
    unused_keys_.insert(key);
    const auto destination =
        node_.run(node_.get_storage(shard_index).create_replica({table.id, key.incarnation, range}));
    const auto is_copied = [&](const ReplicaPointer& source) {
      return node_.run((this->*copy)(table, source, *destination, shard_index)).has_value();
    };
    if (destination && std::ranges::all_of(sources, is_copied)) {
      unused_keys_.erase(key);
      unused_keys_.insert_range(std::views::transform(sources, get_key));
      table.shard_index = shard_index;
      std::erase_if(table.uncertain_writes,
                    [&](const auto& write) { return range.contains(write.second.key.token); });
      (*destination)->get_compactions().set_options(table.options);
      (*destination)->get_compactions().set_paused(false);
    }
    remove_unused_replicas();
  }

  void remove_unused_replicas() {
    for (const std::size_t shard_index : {0, 1}) {
      for (const ReplicaPointer& replica : node_.get_storage(shard_index).list_replicas()) {
        if (unused_keys_.contains(get_key(replica)) &&
            node_.run(node_.get_storage(shard_index).remove_replica(replica))) {
          unused_keys_.erase(get_key(replica));
        }
      }
    }
  }

  void damage_and_rebuild(Table& table) {
    wait_for_operations();
    const ReplicaPointer replica = find_replica(table, tokens_[choose(partition_count)]);
    const ReplicaSnapshot snapshot = get_value(replica->get_exporter().take_snapshot(FileHolder::reader));
    if (snapshot.files.empty() || node_.get_process().has_crashed()) {
      return;
    }
    const FilePin& file = snapshot.files[choose(snapshot.files.size())];
    const std::uint64_t offset = choose(file.get_info().size_bytes);
    node_.get_disk().flip_bit(file.get_path(), offset);
    replica->get_compactions().request_major();
    if (const Result<> result = node_.run(file.verify({})); result || result.error().code != ErrorCode::io) {
      EXPECT_THAT(result, FailsWith(ErrorCode::corruption));
      // A compaction that had already read the file may have replaced it.
      EXPECT_TRUE(replica->is_corrupt() || !file.is_held_by(FileHolder::live_set));
    }
    move_range(table, get_key(replica).range, table.shard_index, &RandomHistory::copy_model);
    // The replica stays in use if the rebuild has failed.
    if (node_.get_disk().has_file(file.get_path())) {
      node_.get_disk().flip_bit(file.get_path(), offset);
    }
  }

  // Fills the file system, with or without the budget's knowledge, or makes the log or the manifest fail.
  void start_outage() {
    if (choose(2) == 0) {
      failing_path_part_ = choose(2) == 0 ? "segment" : "manifest";
      node_.run_in_background(end_failures_after(std::chrono::milliseconds(choose(200))));
      return;
    }
    const std::uint64_t available_bytes = choose(4) * block_bytes;
    node_.get_disk().set_capacity(node_.get_disk().get_used_bytes() + available_bytes);
    if (choose(3) == 0) {
      node_.get_budget().set_available_bytes(available_bytes);
    }
  }

  Task<Result<>> end_failures_after(Duration delay) {
    co_await sleep_for(delay);
    failing_path_part_.clear();
    co_return {};
  }

  void end_outage() {
    failing_path_part_.clear();
    node_.get_disk().set_capacity(capacity_bytes);
    node_.get_budget().set_available_bytes(capacity_bytes);
    if (node_.get_sync_points().get_hit_count("storage.flush.out_of_space") > 0) {
      node_.run_for(1100ms);  // Such a flush is retried within a second.
    }
  }

  void verify_writes_resume(Table& table) {
    end_outage();
    // A write fails with the frame before it in its segment, which the outage may still have in flight.
    wait_for_operations();
    const Result<> result = node_.run(write(table));
    if (error_interval_ == 0 && !node_.get_process().has_crashed()) {
      EXPECT_THAT(result, IsOk());
    }
  }

  // Flushes, compactions, splits and merges go on during the read.
  void verify(Table& table) {
    wait_for_operations();
    start_operation(choose(2) == 0 ? merge(table) : split(get_storage(table), list_replicas(table).front()));
    if (Result<Dataset> stored = read_table(table)) {
      const WallSeconds now = node_.get_wall_seconds();
      EXPECT_TRUE(get_visible_data(*stored, now) == get_visible_data(table.model, now));
    } else {
      EXPECT_THAT(stored, FailsWith(ErrorCode::io));
    }
  }

  // A restart would hide a leaked pin or reservation.
  void verify_nothing_leaked() {
    node_.clear_faults();
    if (node_.get_process().has_crashed()) {
      return;
    }
    end_outage();
    wait_for_operations();
    held_writes_.clear();
    node_.run_for(15s);  // Longer than any backoff.
    EXPECT_TRUE(node_.has_consistent_space());
  }

  // Adds to the model a subset of the uncertain writes that explains the stored partition.
  bool explain_partition(Table& table, const PartitionKey& key, Partition stored, WallSeconds now) {
    std::vector<Partition> candidates;
    std::ranges::copy_if(std::views::values(table.uncertain_writes), std::back_inserter(candidates),
                         [&](const Partition& write) { return write.key == key; });
    Partition& modelled = table.model.try_emplace(key, key).first->second;
    remove_dead_data(stored, now);
    for (std::uint64_t subset = 0; subset < (std::uint64_t{1} << candidates.size()); ++subset) {
      Partition merged = modelled;
      for (const auto& [index, write] : std::views::enumerate(candidates)) {
        if (((subset >> index) & 1) != 0) {
          merge_partition(merged, write);
        }
      }
      Partition visible = merged;
      remove_dead_data(visible, now);
      if (visible == stored) {
        modelled = merged;
        return true;
      }
    }
    return false;
  }

  void verify_after_restart(Table& table) {
    Dataset stored = get_value(read_table(table));
    const WallSeconds now = node_.get_wall_seconds();
    for (const Token token : tokens_) {
      const PartitionKey key = create_partition_deletion(token, {}).key;
      EXPECT_TRUE(explain_partition(table, key, stored.try_emplace(key, key).first->second, now)) << token;
    }
    // A read does not show whether dead data has surfaced, so it is written again.
    for (const auto& [number, write] : std::exchange(table.uncertain_writes, {})) {
      if (get_visible_data({{write.key, write}}, now).empty()) {
        get_value(node_.run(
            node_.write_partition(get_key(find_replica(table, write.key.token)).incarnation, write)));
        merge_into(table.model, write);
      }
    }
  }

  void recover() {
    do {
      wait_for_operations();
      held_writes_.clear();
      node_.stop();
      failing_path_part_.clear();
      inject_faults(choose(2) == 0 ? choose(200) : UINT64_MAX, 0);
    } while (!node_.start() && node_.get_process().has_crashed());
    node_.clear_faults();
    if (node_.get_process().has_crashed()) {
      return recover();
    }
    check_durable_positions();
    end_outage();
    for (Table& table : tables_) {
      verify_after_restart(table);
    }
    remove_unused_replicas();
    unused_keys_.clear();
    if (choose(3) == 0) {
      EXPECT_TRUE(node_.has_consistent_space());
    }
    resume();
  }

  void resume() {
    for (const Table& table : tables_) {
      for (const ReplicaPointer& replica : list_replicas(table)) {
        replica->get_compactions().set_options(table.options);
        replica->get_compactions().set_paused(false);
      }
    }
    if (choose(4) == 0) {
      node_.get_sync_points().hold("storage.flush.before_publish", SyncPoints::HoldMode::cancellable, 1);
      start_operation(release_sync_points_after(std::chrono::milliseconds(choose(5000))));
    }
    inject_faults(choose(3000), choose(3) == 0 ? 300 : 0);
  }

  Task<Result<>> release_sync_points_after(Duration delay) {
    co_await sleep_for(delay);
    node_.get_sync_points().release_all();
    co_return {};
  }

  // Ends the process after `operation_count` disk operations. Fails one in `error_interval` before that.
  void inject_faults(std::uint64_t operation_count, std::uint64_t error_interval) {
    error_interval_ = error_interval;
    node_.get_disk().set_fault_hook(
        [=, this](std::string_view operation, const std::string& path) mutable -> Result<> {
          if (operation_count-- == 0) {
            choose(3) == 0 ? node_.get_process().kill() : node_.get_process().crash();
          } else if ((error_interval > 0 && choose(error_interval) == 0) ||
                     (!failing_path_part_.empty() && path.contains(failing_path_part_) && choose(8) > 0)) {
            return make_error(ErrorCode::io, "injected failure of {} {}", operation, path);
          }
          return {};
        });
  }

  TestNode node_;
  std::deque<Table> tables_;
  std::array<Token, partition_count> tokens_{};
  std::deque<HeldWrite> held_writes_;
  std::vector<Outcome<Result<>>> operations_;
  std::set<RangeKey> unused_keys_;  // Of the replicas that may exist and are to be removed.
  std::array<DurablePosition, 2> durable_positions_;
  std::string failing_path_part_;  // Most operations on these files fail.
  std::uint64_t error_interval_ = 0;
  Timestamp min_timestamp_ = 0;
  Timestamp max_timestamp_ = 0;
  std::uint64_t write_count_ = 0;
};

// TABLETDB_FIRST_SEED selects other seeds.
TEST(RandomHistory, LosesNothingRevivesNothingAndLeaksNothing) {
  const char* first_seed_text = std::getenv("TABLETDB_FIRST_SEED");
  const std::uint64_t first_seed = first_seed_text != nullptr ? std::stoull(first_seed_text) : 1;
  std::map<std::string, std::size_t> hit_counts = {
      {"storage.compaction.major.before_publish", 0},
      {"storage.compaction.regular.before_publish", 0},
      {"storage.compaction.split.before_publish", 0},
      {"storage.file_damaged", 0},
      {"storage.flush.out_of_space", 0},
      {"storage.flush.second_attempt", 0},
      {"storage.merge.inherited_routes", 0},
      {"storage.merge.revoked_split", 0},
      {"storage.merge.waits_for_edit", 0},
      {"storage.output_discarded", 0},
      {"storage.remove.begin", 0},
      {"storage.stage.reused_file", 0},
      {"storage.write.blocked", 0},
      {"test.merged_one_incarnation", 0},
      {"test.merged_two_incarnations", 0},
      {"test.write_refused", 0},
  };
  for (std::uint64_t seed = first_seed; seed < first_seed + 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomHistory(seed).run(800, hit_counts);
  }
  EXPECT_THAT(hit_counts, testing::Each(testing::Pair(testing::_, testing::Gt(0))));
}

}  // namespace
}  // namespace tabletdb::storage
