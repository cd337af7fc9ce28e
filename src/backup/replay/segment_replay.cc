#include "backup/replay/segment_replay.h"

#include "backup/stream/segment.h"
#include "backup/stream/stream_reader.h"
#include "coordinator/coordinator.h"
#include "coordinator/lifetime_admission.h"
#include "model/reconcile.h"
#include "runtime/retry.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t max_decoded_bytes = 256 * kibibyte;
constexpr std::size_t replayed_writes_in_flight = 512;
constexpr Duration replayed_write_attempt_timeout = 5s;
constexpr Duration replayed_write_timeout = 15s;
constexpr RetryPolicy replayed_write_retry_policy{10ms, 500ms};

// A column that the restored table gets later will have one of these ids, and possibly another type.
void remove_later_columns(Partition& partition, std::uint32_t next_column_id) {
  const auto is_later = [next_column_id](const Cell& cell) {
    return std::to_underlying(cell.column) >= next_column_id && cell.column != original_key_column;
  };
  std::erase_if(partition.static_cells, is_later);
  for (Row& row : partition.rows) {
    std::erase_if(row.cells, is_later);
  }
  remove_empty_rows(partition);
}

class SegmentReplay {
 public:
  SegmentReplay(BackupContext& context, const ReplaySegmentRequest& request, std::stop_token stop)
      : context_(context), request_(request), stop_(std::move(stop)) {}

  Task<Result<>> run() {
    CO_RETURN_IF_ERROR(co_await load_tables());
    CO_ASSIGN_OR_RETURN(const auto store, context_.stores.open_store(request_.scope.location));
    CO_ASSIGN_OR_RETURN(const Bytes segment, co_await read_segment(*store, request_.segment, stop_));
    if (const Result<> result = co_await replay_frames(segment); !result) {
      co_return add_context(result.error(), "cannot replay {}", store->describe_object(request_.segment.key));
    }
    co_return {};
  }

 private:
  Task<Result<>> load_tables() {
    const auto is_known = [this](const ReplayTarget& target) {
      return context_.get_topology()->find_table(target.table) != nullptr;
    };
    if (!std::ranges::all_of(request_.scope.tables | std::views::values, is_known)) {
      CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_schema(stop_));
    }
    co_return {};
  }

  Task<Result<>> replay_frames(BytesView segment) {
    CO_ASSIGN_OR_RETURN(const auto frames, split_segment(segment));
    for (const BytesView frame : frames) {
      CO_ASSIGN_OR_RETURN(const Bytes block, decompress_block(frame));
      CO_ASSIGN_OR_RETURN(const auto writes, parse_block(block));
      for (const ArchivedWrite& write : writes) {
        CO_RETURN_IF_ERROR(decode_write(write));
        if (decoded_bytes_ >= max_decoded_bytes) {
          CO_RETURN_IF_ERROR(co_await write_decoded_mutations());
        }
        co_await maybe_yield();
      }
      co_await maybe_yield();
    }
    co_return co_await write_decoded_mutations();
  }

  [[nodiscard]] bool is_selected(const PartitionKey& key) const {
    const RowSelection& rows = request_.scope.rows;
    if (!rows.key_values.empty()) {
      return rows.key_values.contains(context_.key_codec.format_values(key_schema_, key));
    }
    return rows.partitions.empty() ? rows.overlaps(key.token, key.token)
                                   : std::ranges::binary_search(rows.partitions, key);
  }

  Result<> decode_write(const ArchivedWrite& write) {
    const auto& tables = request_.scope.tables;
    if (!request_.arrival_interval.contains(write.arrival_time) ||
        (!write.is_batch_log && !tables.contains(write.table))) {
      return {};
    }
    ASSIGN_OR_RETURN(auto mutations, decode_mutations(write));
    for (auto& [source, partition] : mutations) {
      const auto target = tables.find(source);
      if (target == tables.end() || !is_selected(partition.key)) {
        continue;
      }
      remove_later_columns(partition, target->second.next_column_id);
      if (!partition.is_empty()) {
        mutations_.push_back({target->second.table, std::move(partition)});
      }
    }
    decoded_bytes_ += write.partition.size();
    return {};
  }

  Task<Result<>> write_decoded_mutations() {
    decoded_bytes_ = 0;
    auto mutations = std::exchange(mutations_, {});
    co_return co_await for_each_concurrently(mutations, replayed_writes_in_flight,
                                             std::bind_front(&SegmentReplay::write_mutation, this));
  }

  Task<Result<>> write_mutation(coordinator::LoggedMutation& logged) {
    const topology::TablePointer table = context_.get_topology()->find_table(logged.table);
    if (!table) {
      co_return make_error(ErrorCode::unavailable, "table {} is not known yet", logged.table);
    }
    const coordinator::Mutation mutation{&table->schema, std::move(logged.partition)};
    const TimePoint deadline = context_.get_time() + replayed_write_timeout;
    if (!is_within_lifetime_bound(context_.catalog, mutation)) {
      CO_RETURN_IF_ERROR(co_await raise_lifetime_bound(context_.catalog, mutation, deadline));
    }
    Retry retry(context_.runtime.random, replayed_write_retry_policy, stop_, deadline);
    co_return co_await retry.run(
        [&] { return try_write(mutation); },
        [](const Error& error) { return error.code != ErrorCode::invalid_argument; });
  }

  // The source has accepted the write, so it is not checked as a backdated one. No tombstone that could hide
  // it is purged meanwhile: a restoring table is not repaired, and a standby holds back its purge horizon.
  Task<Result<>> try_write(const coordinator::Mutation& mutation) {
    CO_RETURN_IF_ERROR(check_stop(stop_));
    const TableId table = mutation.table->id;
    topology::TabletPointer tablet =
        context_.get_topology()->find_tablet(table, mutation.partition.key.token);
    if (!tablet) {
      const topology::TablePointer record = context_.get_topology()->find_table(table);
      if (record && record->state == topology::TableState::dropped) {
        co_return {};
      }
      co_return make_error(ErrorCode::unavailable, "the tablets of table {} are not known yet", table);
    }
    auto result = co_await context_.coordinator.write_once(
        std::move(tablet), mutation.partition, messages::WriteOrigin::client,
        context_.get_time() + replayed_write_attempt_timeout);
    if (!result) {
      co_return std::unexpected(std::move(result).error().error);
    }
    co_return {};
  }

  BackupContext& context_;
  const ReplaySegmentRequest& request_;
  std::stop_token stop_;
  const TableSchema key_schema_{.columns = request_.scope.rows.key_columns};
  std::vector<coordinator::LoggedMutation> mutations_;  // With the ids of the targets.
  std::size_t decoded_bytes_ = 0;
};

}  // namespace

Task<Result<Acknowledgement>> replay_segment(BackupContext& context, ReplaySegmentRequest request,
                                             rpc::CallContext call) {
  SegmentReplay replay(context, request, call.stop);
  CO_RETURN_IF_ERROR(co_await replay.run());
  co_return Acknowledgement{};
}

}  // namespace tabletdb::backup
