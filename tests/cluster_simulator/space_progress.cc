#include "tests/cluster_simulator/space_progress.h"

#include "tests/cluster_simulator/cluster_checks.h"
#include "tests/cluster_simulator/operations.h"

namespace tabletdb::simulator {

namespace {

constexpr std::array<std::string_view, 4> space_remedies = {"expire", "delete", "drop_table", "add_nodes"};
constexpr std::chrono::seconds filler_ttl = 40s;
constexpr std::size_t filler_key_count = 512;
constexpr std::size_t filler_value_bytes = 8 * kibibyte;
constexpr std::size_t filler_concurrency = 16;
constexpr std::size_t min_refusal_count = 64;
constexpr std::size_t probe_key_count = 32;
constexpr Duration remedy_timeout = 120s;

class SpaceProgressCheck {
 public:
  explicit SpaceProgressCheck(RunState& state)
      : state_(state), remedy_(state.draw_element(space_remedies)), probe_(create_table("probe", {})) {
    TableOptions options{.default_ttl = remedy_ == "expire" && state.draw_one_in(2) ? filler_ttl : 0s};
    if (state.draw_one_in(2)) {
      options.compaction = {CompactionStrategy::time_window, 1s};
    }
    filler_ = create_table("filler", options);
    expiry_time_ = std::chrono::floor<std::chrono::seconds>(state.get_wall_time()) + filler_ttl;
  }

  void run() {
    fill_disks();
    // The disks were full before, so the new table has too little to free.
    if (filled_bytes_ < state_.configuration.cluster.disk_capacity_bytes / 5) {
      remedy_ = "add_nodes";
    }
    state_.log_event(fmt::format("writes are refused; the remedy is {}", remedy_));
    state_.count(fmt::format("checks.space_progress.{}", remedy_));
    start_hindrances();
    apply_remedy();
    wait_for_writes("writes", probe_key_count, [this](std::int64_t key) {
      send_write(probe_, test::make_row_write(probe_, key, 0, Bytes(kibibyte, 'x'), draw_timestamp()));
    });
    if (!state_.report.violation && (remedy_ == "expire" || remedy_ == "delete")) {
      check_filler_is_empty();
    }
  }

 private:
  TableSchema create_table(std::string name, const TableOptions& options) {
    TableSchema schema = test::make_test_schema(std::string(main_keyspace), std::move(name));
    schema.options = options;
    schema.options.initial_tablet_count = 32;
    schema.options.target_tablet_bytes = mebibyte;
    schema.id = test::require(state_.cluster.run([&](server::Shard& shard) {
      return shard.catalog->create_table(schema, topology::TableState::serving, {}, {});
    }));
    state_.run_for(100ms);
    return schema;
  }

  Timestamp draw_timestamp() { return state_.get_wall_time().time_since_epoch().count(); }

  std::string describe_budget(std::size_t node_index) {
    const storage::DiskBudget& budget = state_.cluster.get_shard(node_index).storage->get_budget();
    return fmt::format("; its budget has {} used and {} retained bytes", budget.get_used_bytes(),
                       budget.get_retained_bytes());
  }

  void run_for(Duration duration) {
    state_.run_for(duration);
    for (std::size_t index = 0; index < state_.nodes.size(); ++index) {
      const std::uint64_t used_bytes = state_.cluster.get_disk(index).get_used_bytes();
      // A power loss brings back files whose removal was not synced, until the next boot deletes them.
      if (state_.cluster.is_serving(index) &&
          used_bytes > state_.configuration.cluster.disk_capacity_bytes / 100 * 98) {
        state_.report_violation(
            {"98% limit", fmt::format("node {} uses {} bytes{}", index, used_bytes, describe_budget(index))});
      }
    }
  }

  void wait_for_responses(std::size_t max_pending_count) {
    while (pending_count_ > max_pending_count) {
      run_for(1ms);
    }
  }

  void send_write(const TableSchema& schema, Partition partition) {
    wait_for_responses(filler_concurrency - 1);
    ++pending_count_;
    server::Shard& shard = *state_.draw_shard();
    state_.spawn(shard, [&, partition = std::move(partition)]() -> Task<> {
      if (const auto result = co_await test::write_partition(shard, schema, partition); result) {
        filled_bytes_ += estimate_size(partition);
      } else {
        refusal_count_ += result.error().error.code == ErrorCode::disk_full ? 1 : 0;
        last_error_ = result.error().error;
      }
      --pending_count_;
    });
  }

  void fill_disks() {
    const TimePoint deadline = state_.get_time() + (remedy_ == "expire" ? filler_ttl - 5s : remedy_timeout);
    for (std::size_t row = 0; refusal_count_ < min_refusal_count && state_.get_time() < deadline; ++row) {
      Bytes value;
      for (ByteWriter writer(value); value.size() < filler_value_bytes;) {
        writer.write_little_endian(state_.random());
      }
      Partition partition =
          test::make_row_write(filler_, static_cast<std::int64_t>(row % filler_key_count),
                               static_cast<std::int64_t>(row), std::move(value), draw_timestamp());
      if (Row& inserted = partition.rows.front(); remedy_ == "expire") {
        inserted.marker = {draw_timestamp(), filler_ttl.count(), expiry_time_};
        inserted.cells.front().liveness = inserted.marker;
      }
      send_write(filler_, std::move(partition));
    }
    wait_for_responses(0);
    state_.count(refusal_count_ > 0 ? "checks.space_progress.full" : "checks.space_progress.never_full");
  }

  void start_hindrances() {
    if (state_.draw_one_in(3)) {
      state_.count("checks.space_progress.with_stalled_backup");
      state_.cluster.update_cluster(
          [](topology::ClusterRecord& cluster) { cluster.background_work.is_upload_paused = true; });
      start_backup(state_);
      run_for(3s);
    }
    if (remedy_ != "add_nodes" && state_.draw_one_in(2) &&
        state_.cluster.list_tablets(filler_.id).front().replicas.size() >= 3) {
      state_.count("checks.space_progress.with_node_down");
      const std::size_t index = state_.get_node_index(*state_.draw_shard());
      state_.nodes[index].restart_time = no_deadline;
      state_.cluster.crash_node(index);
      run_for(3s);
    }
  }

  void apply_remedy() {
    if (remedy_ == "expire") {
      while (state_.get_wall_time() < expiry_time_ + (2 * max_clock_offset)) {
        run_for(100ms);
      }
    } else if (remedy_ == "delete") {
      const Tombstone deletion{draw_timestamp(),
                               std::chrono::floor<std::chrono::seconds>(state_.get_wall_time())};
      wait_for_writes("deletions", filler_key_count, [&](std::int64_t key) {
        send_write(filler_, {.key = test::make_partition_key(key), .deletion = deletion});
      });
    } else if (remedy_ == "drop_table") {
      test::require(state_.cluster.run(
          [&](server::Shard& shard) { return shard.catalog->drop_table(filler_.id, {}); }));
    } else {
      for (std::size_t index = 0; index < state_.configuration.cluster.rack_count; ++index) {
        state_.add_node();
      }
    }
  }

  // Until one round of writes to all keys succeeds.
  void wait_for_writes(std::string_view kind, std::size_t key_count,
                       const std::function<void(std::int64_t)>& send_to_key) {
    for (const TimePoint deadline = state_.get_time() + remedy_timeout; !state_.report.violation;
         run_for(1s)) {
      last_error_.reset();
      for (std::int64_t key = 0; std::cmp_less(key, key_count); ++key) {
        send_to_key(key);
      }
      wait_for_responses(0);
      if (!last_error_) {
        return;
      }
      if (state_.get_time() > deadline) {
        state_.report_violation(
            {"progress", fmt::format("{} still fail with the remedy {}: {}", kind, remedy_, *last_error_)});
      }
    }
  }

  void check_filler_is_empty() {
    const auto rows =
        state_.cluster.run([&](server::Shard& shard) { return test::read_rows(shard, filler_); });
    if (!rows) {
      state_.report_violation(
          {"progress", "the emptied table cannot be read: " + rows.error().error.message});
    } else if (!rows->empty()) {
      state_.report_violation(
          {remedy_ == "expire" ? "expired data never returns" : "deleted data never returns",
           fmt::format("the emptied table has {} rows", rows->size())});
    }
  }

  RunState& state_;
  std::string_view remedy_;
  TableSchema probe_;
  TableSchema filler_;
  WallSeconds expiry_time_;
  std::uint64_t filled_bytes_ = 0;
  std::size_t pending_count_ = 0;
  std::size_t refusal_count_ = 0;
  std::optional<Error> last_error_;
};

}  // namespace

void check_space_progress(RunState& state) {
  if (state.configuration.fill_percent > 0 || state.draw_one_in(8)) {
    SpaceProgressCheck(state).run();
  }
}

}  // namespace tabletdb::simulator
