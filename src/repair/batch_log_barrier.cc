#include "repair/batch_log_barrier.h"

#include "runtime/retry.h"
#include "topology/batch_log_table.h"

namespace tabletdb::repair {

namespace {

using topology::TabletPointer;

constexpr Duration seal_timeout = 15s;
constexpr RetryPolicy seal_retry_policy{.min_delay = 200ms, .max_attempt_count = 6};
constexpr std::size_t seal_concurrency = 64;

// Also fails if a batch for `table` remains in `tablet`.
Task<Result<>> seal_tablet(const coordinator::RequestContext& context, TabletPointer tablet, TableId table,
                           std::stop_token stop) {
  const auto slots = list_responsive_voters(context, *tablet);
  if (slots.empty()) {
    co_return make_error(ErrorCode::unavailable, "no replica of tablet {} of the batch log responds",
                         tablet->range);
  }
  CO_ASSIGN_OR_RETURN(ShardAddress address, context.find_address(tablet->replicas[slots.front()]));
  const SealRequest request{tablet->table, tablet->range};
  const rpc::CallOptions options{.timeout = seal_timeout, .stop = stop};
  CO_ASSIGN_OR_RETURN(const SealedTablet sealed,
                      co_await context.rpc.call(std::move(address), request, options));
  if (std::ranges::contains(sealed.pending_tables, table)) {
    co_return make_error(ErrorCode::unavailable, "a logged batch for table {} cannot be fully applied yet",
                         table);
  }
  co_return {};
}

}  // namespace

Task<Result<>> wait_for_logged_batches(coordinator::Coordinator& coordinator, topology::Catalog& catalog,
                                       TableId table, std::stop_token stop) {
  const coordinator::RequestContext& context = coordinator.get_context();
  if (!context.view.get_snapshot()->find_batch_log()) {
    // The view may be behind the creation of the log.
    const std::string key =
        topology::format_table_name_key(topology::batch_log_keyspace, topology::batch_log_name);
    CO_ASSIGN_OR_RETURN(const auto stored, co_await catalog.get_store().get_value(key, stop));
    if (!stored) {
      co_return {};
    }
    CO_RETURN_IF_ERROR(co_await catalog.refresh_schema(stop));
  }
  const topology::TablePointer log = context.view.get_snapshot()->find_batch_log();
  if (log && log->schema.id == table && coordinator.get_batch_coordinator().get_log_retention().is_active()) {
    co_return make_error(ErrorCode::unavailable, "a backup needs the tombstones of the batch log");
  }
  if (!log || log->schema.id == table) {
    co_return log ? Result<>() : make_error(ErrorCode::unavailable, "the batch log is not known yet");
  }
  std::set<TabletRange> sealed_ranges;
  const auto seal_remaining_tablets = [&]() -> Task<Result<>> {
    auto tablets = context.view.get_snapshot()->list_tablets(log->schema.id);
    std::erase_if(tablets,
                  [&](const TabletPointer& tablet) { return sealed_ranges.contains(tablet->range); });
    Result<> outcome;
    std::ignore = co_await for_each_concurrently(
        tablets, seal_concurrency, [&](const TabletPointer& tablet) -> Task<Result<>> {
          if (Result<> result = co_await seal_tablet(context, tablet, table, stop); result) {
            sealed_ranges.insert(tablet->range);
          } else {
            outcome = std::move(result);
          }
          co_return {};
        });
    co_return outcome;
  };
  Retry retry(context.runtime.random, seal_retry_policy, stop);
  co_return co_await retry.run(seal_remaining_tablets, is_any_error);
}

}  // namespace tabletdb::repair
