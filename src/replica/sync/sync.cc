#include "replica/sync/sync.h"

#include <set>

#include "replica/sync/hashed_page.h"
#include "replica/transfer/receive_scheduler.h"

namespace tabletdb::replica {

namespace {

constexpr Duration sync_call_timeout = 10s;
constexpr std::uint32_t sync_page_bytes = mebibyte;
constexpr std::uint32_t sync_page_row_count = 16'384;
// Bounds the memory where the destination has far more data than the source. Beyond it, the source may send
// items that the destination has.
constexpr std::size_t max_known_hash_count = 16UZ * sync_page_row_count;

// The destination's items within the buckets of one summary.
class BucketComparison {
 public:
  explicit BucketComparison(const PageSummary& summary)
      : summary_(summary), buckets_(summary.buckets.size()) {}

  // REQUIRES: the pages are added in order.
  void add_page(const HashedPage& page) {
    for (const HashedPage::Item& item : page.get_items()) {
      while (index_ < buckets_.size() && item.is_after(summary_.buckets[index_].end)) {
        ++index_;
      }
      // Each page of a partition repeats its header.
      const bool is_header = !item.is_packed_row && item.clustering_key.empty();
      if (index_ == buckets_.size() || (is_header && !header_hashes_.insert(item.hash).second)) {
        continue;
      }
      buckets_[index_].hash += item.hash;
      if (hash_count_++ < max_known_hash_count) {
        ByteWriter(buckets_[index_].item_hashes).write_little_endian(item.hash);
      } else {
        header_hashes_.clear();
      }
    }
  }

  // Also adds the tokens of the buckets that differ to `differing_ranges`.
  FetchItemsRequest create_request(Token first_token, DirtyRanges& differing_ranges) const {
    FetchItemsRequest request{summary_.page_id};
    for (std::uint32_t index = 0; index < buckets_.size(); ++index) {
      const HashBucket& source = summary_.buckets[index];
      if (buckets_[index].hash != source.hash) {
        request.bucket_indexes.push_back(index);
        request.known_hashes += buckets_[index].item_hashes;
        differing_ranges.add({first_token, source.end.token, summary_.min_timestamp});
      }
      first_token = source.end.token;
    }
    return request;
  }

 private:
  struct LocalBucket {
    std::uint64_t hash = 0;
    Bytes item_hashes;
  };

  const PageSummary& summary_;
  std::vector<LocalBucket> buckets_;
  std::set<std::uint64_t> header_hashes_;
  std::size_t index_ = 0;
  std::size_t hash_count_ = 0;
};

Task<Result<>> hash_local_data(storage::TabletReplica& replica, const SummarizePageRequest& request,
                               const ReadPosition& end, BucketComparison& comparison) {
  ReadCommand command = request.command;
  command.last_token = end.token;
  // Where the replicas are nearly equal, the first read ends near `end`, so the second one is short.
  for (std::uint32_t next_limit = sync_page_bytes / 32;;
       next_limit = std::min(2 * next_limit, sync_page_bytes)) {
    CO_ASSIGN_OR_RETURN(PackedResult result, co_await replica.read_packed(command, request.timestamp_limit));
    command.resume_after = result.stopped_at;
    command.byte_limit = next_limit;
    CO_ASSIGN_OR_RETURN(const auto page, co_await HashedPage::create(std::move(result), request));
    comparison.add_page(*page);
    if (!command.resume_after || !is_before(*command.resume_after, end, false)) {
      co_return {};
    }
  }
}

// The rows go before all files, because the source keeps their page in memory.
Task<Result<FetchedItems>> fetch_page_items(rpc::RpcService& rpc, const PullOptions& options,
                                            FetchItemsRequest request) {
  const rpc::CallOptions call_options{sync_call_timeout, rpc::Channel::bulk, options.stop};
  if (options.scheduler == nullptr || request.bucket_indexes.empty()) {
    co_return co_await rpc.call(options.source, request, call_options);
  }
  const ReceivePriority priority{TimePoint::min()};
  for (FetchedItems items;; request = {request.page_id}) {
    CO_ASSIGN_OR_RETURN(auto grant, co_await options.scheduler->acquire(options.source.node, priority,
                                                                        sync_page_bytes, options.stop));
    request.size_bytes = grant.get_bytes();
    CO_ASSIGN_OR_RETURN(FetchedItems part, co_await rpc.call(options.source, request, call_options));
    items.partition_count += part.partition_count;
    std::uint64_t byte_count = 0;
    for (Bytes& mutation : part.mutations) {
      byte_count += items.mutations.emplace_back(std::move(mutation)).size();
    }
    if (part.is_last) {
      co_return items;
    }
    grant.complete(byte_count, part.service_time);
  }
}

}  // namespace

Task<Result<>> pull_page(Runtime& runtime, rpc::RpcService& rpc, const PullOptions& options,
                         const PullDestination& destination, PullProgress& progress) {
  CO_RETURN_IF_ERROR(co_await runtime.background_throttle.wait_for_cpu(options.stop));
  SummarizePageRequest request{
      .target = options.target,
      .command = {.table = options.table,
                  .first_token = options.range.first_token,
                  .resume_after = progress.position,
                  .row_limit = sync_page_row_count,
                  .byte_limit = sync_page_bytes,
                  .min_timestamp = options.range.min_timestamp},
      .repaired_version = options.repaired_version,
      .now = runtime.cluster_clock.get_lower_bound_seconds(),
      .purge_horizon = options.purge_horizon,
      .timestamp_limit = {options.range.max_timestamp, options.next_purge_horizon, options.copied_files},
      .scheduling_class = options.scheduling_class};
  ReadCommand& command = request.command;
  const Token start_token = command.get_start_token();
  CO_ASSIGN_OR_RETURN(const auto replica, co_await destination.find_replica(start_token));
  command.last_token = std::min(options.range.last_token, replica->get_descriptor().range.get_last_token());
  request.min_unrepaired_timestamp =
      replica->get_min_unrepaired_timestamp({start_token, command.last_token}, options.repaired_version);
  const rpc::CallOptions call_options{sync_call_timeout, rpc::Channel::bulk, options.stop};
  CO_ASSIGN_OR_RETURN(const PageSummary summary, co_await rpc.call(options.source, request, call_options));
  if (summary.buckets.empty()) {
    co_return make_error(ErrorCode::corruption, "node {} sent a page summary without buckets",
                         options.source.node);
  }

  command.min_timestamp = summary.min_timestamp;
  BucketComparison comparison(summary);
  if (summary.page_id != 0 || options.finds_source_differences) {
    CO_RETURN_IF_ERROR(co_await hash_local_data(*replica, request, summary.buckets.back().end, comparison));
  }
  const FetchItemsRequest fetch = comparison.create_request(start_token, progress.differing_ranges);
  if (summary.page_id != 0) {
    CO_ASSIGN_OR_RETURN(const FetchedItems items, co_await fetch_page_items(rpc, options, fetch));
    if (!items.mutations.empty()) {
      CO_RETURN_IF_ERROR(co_await destination.write_mutations(items.mutations));
    }
    progress.partition_count += items.partition_count;
    for (const Bytes& mutation : items.mutations) {
      progress.received_bytes += mutation.size();
    }
  }
  progress.position = summary.buckets.back().end;
  co_return {};
}

Task<Result<>> pull_differences(Runtime& runtime, rpc::RpcService& rpc, const PullOptions& options,
                                const PullDestination& destination, PullProgress& progress) {
  while (!progress.has_finished(options.range)) {
    CO_RETURN_IF_ERROR(co_await pull_page(runtime, rpc, options, destination, progress));
  }
  co_return {};
}

}  // namespace tabletdb::replica
