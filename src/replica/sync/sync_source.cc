#include "replica/sync/sync_source.h"

#include "runtime/task_group.h"

namespace tabletdb::replica {

namespace {

// After this, a page that was not fetched gives way to a waiting request.
constexpr Duration kept_page_timeout = 2s;
constexpr std::uint64_t shard_memory_bytes_per_page = 64 * mebibyte;

}  // namespace

SyncSource::SyncSource(Runtime& runtime, rpc::RpcService& rpc, ReplicaService& replicas,
                       std::uint64_t shard_memory_bytes)
    : clock_(runtime.executor),
      throttle_(runtime.background_throttle),
      replicas_(replicas),
      page_permits_(std::max<std::uint64_t>(shard_memory_bytes / shard_memory_bytes_per_page, 2)),
      last_page_id_(runtime.random() / 2) {
  rpc.register_handler<SummarizePageRequest>(
      [this](SummarizePageRequest request, rpc::CallContext context) {
        const SchedulingClass scheduling_class =
            std::min(request.scheduling_class, SchedulingClass::catch_up);
        return run_in_class(scheduling_class, summarize_page(std::move(request), std::move(context)));
      },
      SchedulingClass::streaming);
  rpc.register_handler<FetchItemsRequest>(std::bind_front(&SyncSource::fetch_items, this),
                                          SchedulingClass::streaming);
}

Task<Result<Semaphore::Permit>> SyncSource::acquire_permit(const rpc::CallContext& context) {
  while (true) {
    const TimePoint deadline = std::min(context.deadline, clock_.get_time() + (kept_page_timeout / 4));
    auto permit = co_await page_permits_.acquire(1, context.stop, deadline);
    if (permit || context.stop.stop_requested() || deadline == context.deadline) {
      co_return permit;
    }
    std::erase_if(pages_, [&](const auto& entry) { return entry.second.expiry_time <= deadline; });
  }
}

Task<Result<PageSummary>> SyncSource::summarize_page(SummarizePageRequest request, rpc::CallContext context) {
  CO_RETURN_IF_ERROR(co_await throttle_.wait_for_cpu(context.stop));
  CO_ASSIGN_OR_RETURN(Semaphore::Permit permit, co_await acquire_permit(context));
  CO_ASSIGN_OR_RETURN(const auto read_permit,
                      co_await read_mutex_.acquire(1, context.stop, context.deadline));
  ReadCommand& command = request.command;
  const Token start_token = command.get_start_token();
  CO_ASSIGN_OR_RETURN(const auto replica, co_await replicas_.find_serving_replica(
                                              command.table, request.target, start_token, context));
  const Timestamp min_unrepaired_timestamp =
      replica->get_min_unrepaired_timestamp({start_token, command.last_token}, request.repaired_version);
  command.min_timestamp =
      std::max(command.min_timestamp, std::min(min_unrepaired_timestamp, request.min_unrepaired_timestamp));
  CO_ASSIGN_OR_RETURN(PackedResult result, co_await replica->read_packed(command, request.timestamp_limit));
  ReadPosition end = result.stopped_at.value_or(ReadPosition{command.last_token});
  CO_ASSIGN_OR_RETURN(auto page, co_await HashedPage::create(std::move(result), request));
  PageSummary summary{.min_timestamp = command.min_timestamp,
                      .buckets = page->create_buckets(std::move(end))};
  if (!page->get_items().empty()) {
    summary.page_id = ++last_page_id_;
    pages_[summary.page_id] = {std::move(page), std::move(permit), clock_.get_time() + kept_page_timeout};
  }
  co_return summary;
}

Task<Result<FetchedItems>> SyncSource::fetch_items(FetchItemsRequest request, rpc::CallContext /*context*/) {
  const TimePoint start_time = clock_.get_time();
  auto entry = pages_.extract(request.page_id);
  if (!entry) {
    co_return make_error(ErrorCode::overloaded, "page {} of a comparison was not fetched in time",
                         request.page_id);
  }
  KeptPage& kept = entry.mapped();
  FetchedItems items{std::move(kept.unsent_mutations)};
  if (const auto page = std::move(kept.page)) {
    CO_ASSIGN_OR_RETURN(items, co_await page->encode_items(request));
  }
  auto end = items.mutations.begin();
  for (std::uint64_t byte_count = 0; end != items.mutations.end() && byte_count < request.size_bytes; ++end) {
    byte_count += end->size();
  }
  if (end != items.mutations.end()) {
    kept.unsent_mutations.assign(std::move_iterator(end), std::move_iterator(items.mutations.end()));
    kept.expiry_time = clock_.get_time() + kept_page_timeout;
    pages_.insert(std::move(entry));
    items.mutations.erase(end, items.mutations.end());
    items.is_last = false;
  }
  items.service_time = clock_.get_time() - start_time;
  co_return items;
}

}  // namespace tabletdb::replica
