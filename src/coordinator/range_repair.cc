#include "coordinator/range_repair.h"

#include <ranges>

namespace tabletdb::coordinator {

namespace {

constexpr Duration step_timeout = 30s;
constexpr std::uint32_t page_bytes = 256 * kibibyte;

class RangeRepair {
 public:
  RangeRepair(Coordinator& coordinator, topology::Catalog& catalog, topology::TablePointer table,
              TabletRange range, std::stop_token stop)
      : coordinator_(coordinator),
        context_(coordinator.get_context()),
        catalog_(catalog),
        table_(std::move(table)),
        range_(range),
        stop_(std::move(stop)) {}

  Task<Result<std::uint64_t>> run() {
    const WallSeconds horizon =
        context_.runtime.executor.get_wall_seconds() - table_->schema.options.gc_grace;
    // After this fence, no tombstone from before the horizon can reach a replica except by repair.
    CO_RETURN_IF_ERROR(co_await update_tablets([&](topology::TabletRecord& tablet) {
      tablet.next_purge_horizon = std::max(tablet.next_purge_horizon, horizon);
    }));
    CO_RETURN_IF_ERROR(co_await raise_fences());
    CO_ASSIGN_OR_RETURN(const std::uint64_t repaired_count, co_await reconcile_replicas());
    // After this fence, no read repair can deliver data that it read before the tombstones had spread.
    CO_RETURN_IF_ERROR(co_await update_tablets([](topology::TabletRecord& /*tablet*/) {}));
    CO_RETURN_IF_ERROR(co_await raise_fences());
    CO_RETURN_IF_ERROR(co_await update_tablets([&](topology::TabletRecord& tablet) {
      tablet.purge_horizon = std::max(tablet.purge_horizon, horizon);
    }));
    co_return repaired_count;
  }

 private:
  [[nodiscard]] TimePoint get_step_deadline() const {
    return context_.runtime.executor.get_time() + step_timeout;
  }

  // Calls `step` with the newest record of each tablet of the range, again after a transient failure.
  template <typename Step>
  Task<Result<>> for_each_tablet(Step step) {
    Token token = range_.get_first_token();
    TimePoint deadline = get_step_deadline();
    while (true) {
      CO_RETURN_IF_ERROR(check_stop(stop_));
      const auto tablet = context_.view.get_snapshot()->find_tablet(table_->schema.id, token);
      if (!tablet || !range_.contains(tablet->range)) {
        co_return make_error(ErrorCode::not_found, "table {}.{} has no tablet {}", table_->schema.keyspace,
                             table_->schema.name, range_);
      }
      if (Result<> result = co_await step(*tablet, deadline); !result) {
        const ErrorCode code = result.error().code;
        if (code != ErrorCode::conflict && !is_transient(code)) {
          co_return result;
        }
        if (!co_await wait_for_retry(context_, *tablet, token, deadline, stop_)) {
          co_return result;
        }
        CO_RETURN_IF_ERROR(co_await catalog_.refresh_tablets(tablet->table, tablet->range, stop_));
      } else if (tablet->range.get_last_token() == range_.get_last_token()) {
        co_return {};
      } else {
        token = tablet->range.get_last_token() + 1;
        deadline = get_step_deadline();
      }
    }
  }

  // Every update raises the record's version.
  Task<Result<>> update_tablets(std::function<void(topology::TabletRecord&)> update) {
    co_return co_await for_each_tablet([&](const topology::TabletRecord& tablet, TimePoint /*deadline*/) {
      topology::TabletRecord replacement = tablet;
      update(replacement);
      return catalog_.change_tablets({{tablet, {std::move(replacement)}}}, stop_);
    });
  }

  Task<Result<>> raise_fences() {
    return for_each_tablet([this](const topology::TabletRecord& tablet, TimePoint deadline) {
      return raise_fence(tablet, deadline);
    });
  }

  Task<Result<>> raise_fence(const topology::TabletRecord& tablet, TimePoint deadline) {
    co_return co_await for_each_concurrently(
        std::views::iota(0UZ, tablet.replicas.size()), tablet.replicas.size(),
        [&](std::size_t slot) -> Task<Result<>> {
          if (!context_.is_responsive(tablet.replicas[slot])) {
            co_return make_error(ErrorCode::not_found,
                                 "repair needs every replica, but node {} does not respond",
                                 tablet.replicas[slot].node);
          }
          topology::FenceRequest request{.table = tablet.table, .range = tablet.range};
          CO_ASSIGN_OR_RETURN(const auto response,
                              co_await context_.call_replica(tablet, slot, request, deadline));
          if (response.redirect) {
            co_return make_error(ErrorCode::closed, "tablet {} changed during its repair", tablet.range);
          }
          co_return {};
        });
  }

  Task<Result<std::uint64_t>> reconcile_replicas() {
    ReadCommand command{.table = table_->schema.id,
                        .first_token = range_.get_first_token(),
                        .last_token = range_.get_last_token(),
                        .byte_limit = page_bytes};
    std::uint64_t repaired_count = 0;
    do {
      CO_RETURN_IF_ERROR(check_stop(stop_));
      auto read = co_await coordinator_.get_read_coordinator().read(table_->schema, command, Consistency::all,
                                                                    get_step_deadline());
      if (!read) {
        co_return std::unexpected(std::move(read).error().error);
      }
      if (!read->is_repair_complete) {
        co_return make_error(ErrorCode::disk_full, "a replica of tablet {} could not store its repair",
                             range_);
      }
      repaired_count += read->repaired_partition_count;
      command.resume_after = std::move(read->result.stopped_at);
    } while (command.resume_after);
    co_return repaired_count;
  }

  Coordinator& coordinator_;
  const RequestContext& context_;
  topology::Catalog& catalog_;
  topology::TablePointer table_;
  TabletRange range_;
  std::stop_token stop_;
};

}  // namespace

Task<Result<std::uint64_t>> repair_range(Coordinator& coordinator, topology::Catalog& catalog, TableId table,
                                         TabletRange range, std::stop_token stop) {
  topology::TablePointer record = catalog.get_view().get_snapshot()->find_table(table);
  if (!record || record->state != topology::TableState::serving) {
    co_return make_error(ErrorCode::not_found, "table {} does not exist", table);
  }
  co_return co_await RangeRepair(coordinator, catalog, std::move(record), range, std::move(stop)).run();
}

}  // namespace tabletdb::coordinator
