#include "cql/execution/schema_completion.h"

#include <algorithm>
#include <ranges>

#include "cql/execution/schema_publisher.h"

namespace tabletdb::cql {

namespace {

constexpr Duration completion_interval = 1s;

class SchemaCompleter {
 public:
  SchemaCompleter(const ShardServices& services, std::stop_token stop)
      : services_(services), stop_(std::move(stop)) {}

  // A drop that the previous pass did not see is left to its statement.
  Task<> fence_drops() {
    const auto earlier_drops = std::exchange(seen_drops_, get_topology()->get_unfenced_tables());
    for (const topology::TablePointer& table : earlier_drops) {
      if (std::ranges::contains(seen_drops_, table)) {
        log_failure("the drop", *table, co_await services_.schema_publisher.fence_table(table->schema.id));
      }
    }
  }

  Task<> advance_floor_raises() {
    const std::shared_ptr<const topology::Topology> topology = get_topology();
    for (const auto& [id, table] : topology->get_tables()) {
      if (table->is_floor_repair_due && table->state == topology::TableState::serving) {
        log_failure("the new consistency_floor", *table, co_await advance_floor_raise(table));
      } else {
        requested_repairs_.erase(id);
      }
    }
  }

 private:
  [[nodiscard]] const std::shared_ptr<const topology::Topology>& get_topology() const {
    return services_.catalog.get_view().get_snapshot();
  }

  void log_failure(std::string_view change, const topology::TableRecord& table,
                   const Result<>& result) const {
    if (!result && !stop_.stop_requested()) {
      services_.runtime.logger.warn("{} of table {}.{} is incomplete: {}", change, table.schema.keyspace,
                                    table.schema.name, result.error());
    }
  }

  // Once every node has the record, no write is acknowledged by one replica, so a later repair is the last
  // one needed.
  Task<Result<>> advance_floor_raise(topology::TablePointer table) {
    const TableId id = table->schema.id;
    if (requested_repairs_[id] != table->version) {
      CO_RETURN_IF_ERROR(co_await services_.catalog.refresh_schema(stop_));
      CO_RETURN_IF_ERROR(co_await services_.schema_publisher.confirm_table(table, 0));
      CO_RETURN_IF_ERROR(co_await request_repairs(id));
      requested_repairs_[id] = table->version;
    }
    if (std::ranges::any_of(get_topology()->list_tablets(id), &topology::TabletRecord::is_repair_required)) {
      co_return {};
    }
    const auto mark_repaired = [&](topology::TableRecord& record) -> Result<> {
      if (record.version != table->version) {
        return make_error(ErrorCode::conflict, "the table was altered during its repair");
      }
      record.is_floor_repair_due = false;
      return {};
    };
    co_return co_await services_.catalog.update_table(id, mark_repaired, stop_);
  }

  // Proceeds by token, because tablets split and merge meanwhile.
  Task<Result<>> request_repairs(TableId table) {
    for (std::optional<Token> next_token = TabletRange().get_first_token(); next_token;) {
      std::vector<topology::TabletChange> changes;
      std::optional<Token> token = next_token;
      while (token && changes.size() < topology::Catalog::max_tablet_change_count) {
        const topology::TabletPointer tablet = get_topology()->find_tablet(table, *token);
        if (!tablet) {
          co_return make_error(ErrorCode::not_found, "the table is dropped");
        }
        topology::TabletRecord replacement = *tablet;
        replacement.required_repair_version = tablet->version + 1;
        changes.push_back({*tablet, {std::move(replacement)}});
        const Token last_token = tablet->range.get_last_token();
        token = last_token < TabletRange().get_last_token() ? std::optional(last_token + 1) : std::nullopt;
      }
      const std::shared_ptr<const topology::Topology> expected = get_topology();
      const Result<> changed = co_await services_.catalog.change_tablets(std::move(changes), stop_);
      if (changed) {
        next_token = token;
        continue;
      }
      const WaitStatus status = co_await services_.catalog.get_view().get_change_condition().wait_until(
          [&] { return get_topology() != expected; }, stop_,
          services_.runtime.executor.get_deadline(completion_interval));
      if (changed.error().code != ErrorCode::conflict || status != WaitStatus::ready) {
        co_return changed;
      }
    }
    co_return {};
  }

  const ShardServices& services_;
  std::stop_token stop_;
  std::vector<topology::TablePointer> seen_drops_;
  std::map<TableId, topology::RecordVersion> requested_repairs_;  // The version of the table at the request.
};

}  // namespace

Task<> complete_schema_changes(const ShardServices& services, const topology::LeaderElection& election,
                               std::stop_token stop) {
  SchemaCompleter completer(services, stop);
  while (co_await sleep_for(completion_interval, stop)) {
    if (election.is_leader()) {
      co_await completer.fence_drops();
      co_await completer.advance_floor_raises();
    }
  }
}

}  // namespace tabletdb::cql
