#include "replica/sync/sync.h"

#include <ranges>
#include <set>

#include "model/partition_codec.h"
#include "replica/sync/hashed_page.h"
#include "replica/sync/mutation_join.h"
#include "replica/transfer/receive_scheduler.h"

namespace tabletdb::replica {

namespace {

constexpr Duration sync_call_timeout = 10s;
constexpr Duration snapshot_release_timeout = 250ms;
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
        differing_ranges.add({first_token, source.end.token, summary_.timestamps.min});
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

rpc::CallOptions make_sync_call_options(const PullOptions& options) {
  const bool is_foreground = options.scheduling_class == SchedulingClass::foreground;
  return {sync_call_timeout, is_foreground ? rpc::Channel::foreground : rpc::Channel::bulk, options.stop};
}

// The rows go before all files, because the source keeps their page in memory.
Task<Result<FetchedItems>> fetch_page_items(rpc::RpcService& rpc, const PullOptions& options,
                                            FetchItemsRequest request) {
  const rpc::CallOptions call_options = make_sync_call_options(options);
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

SummarizePageRequest create_page_request(const Runtime& runtime, const PullOptions& options) {
  return {.target = options.target,
          .command = {.table = options.table,
                      .first_token = options.range.first_token,
                      .last_token = options.range.last_token,
                      .row_limit = sync_page_row_count,
                      .byte_limit = sync_page_bytes,
                      .min_timestamp = options.range.min_timestamp},
          .repaired_version = options.repaired_version,
          .now = runtime.cluster_clock.get_lower_bound_seconds(),
          .purge_horizon = options.purge_horizon,
          .timestamp_limit = {options.range.max_timestamp, options.next_purge_horizon, options.copied_files},
          .scheduling_class = options.scheduling_class,
          .required_timestamp = options.required_timestamp};
}

struct FetchedPage {
  FetchedItems items;
  ReadPosition end;
};

// Sets the timestamps of `request` to those that the source has chosen.
Task<Result<FetchedPage>> fetch_page(Runtime& runtime, rpc::RpcService& rpc, const PullOptions& options,
                                     const PullDestination& destination, SummarizePageRequest& request,
                                     PullProgress& progress) {
  CO_RETURN_IF_ERROR(check_stop(options.stop));
  // A client waits for a read repair.
  if (options.scheduling_class != SchedulingClass::foreground) {
    CO_RETURN_IF_ERROR(co_await runtime.background_throttle.wait_for_cpu(options.stop));
  }
  ReadCommand& command = request.command;
  const Token start_token = command.get_start_token();
  CO_ASSIGN_OR_RETURN(const auto replica, co_await destination.find_replica(start_token));
  command.last_token = std::min(command.last_token, replica->get_descriptor().range.get_last_token());
  end_page_at_outlier(*replica, request);
  request.min_unrepaired_timestamp =
      replica->get_min_unrepaired_timestamp({start_token, command.last_token}, options.repaired_version);
  const rpc::CallOptions call_options = make_sync_call_options(options);
  CO_ASSIGN_OR_RETURN(const PageSummary summary, co_await rpc.call(options.source, request, call_options));
  if (summary.buckets.empty()) {
    co_return make_error(ErrorCode::corruption, "node {} sent a page summary without buckets",
                         options.source.node);
  }

  request.set_timestamps(summary.timestamps);
  FetchedPage page{.end = summary.buckets.back().end};
  BucketComparison comparison(summary);
  if (summary.page_id != 0 || options.finds_source_differences) {
    CO_RETURN_IF_ERROR(co_await hash_local_data(*replica, request, page.end, comparison));
  }
  const FetchItemsRequest fetch = comparison.create_request(start_token, progress.differing_ranges);
  if (summary.page_id != 0) {
    CO_ASSIGN_OR_RETURN(page.items, co_await fetch_page_items(rpc, options, fetch));
  }
  for (const Bytes& mutation : page.items.mutations) {
    progress.received_bytes += mutation.size();
  }
  co_return page;
}

// Returns false if the piece has nothing else.
Result<bool> remove_repeated_header(Bytes& piece) {
  ASSIGN_OR_RETURN(const EncodedPartition parsed, parse_partition(piece));
  if (parsed.header.empty()) {
    return true;
  }
  ASSIGN_OR_RETURN(Partition partition, decode<Partition>(piece));
  partition.deletion = {};
  partition.static_cells.clear();
  piece = encode(partition);
  return !partition.is_empty();
}

bool is_inside_partition(const std::optional<ReadPosition>& position, BytesView key) {
  return position && position->clustering_bound && position->partition_key == key;
}

Task<Result<>> write_pulled_partition(const PullDestination& destination, PartitionPull& pull) {
  if (destination.write_partition) {
    co_return co_await destination.write_partition(pull);
  }
  while (!pull.has_finished()) {
    CO_ASSIGN_OR_RETURN(const PartitionPull::Page page, co_await pull.fetch_next_page());
    CO_RETURN_IF_ERROR(co_await destination.write_mutations(page.pieces));
  }
  co_return {};
}

}  // namespace

void end_page_at_outlier(const storage::TabletReplica& replica, SummarizePageRequest& request) {
  const storage::TokenInterval tokens{request.command.get_start_token(), request.command.last_token};
  request.command.last_token =
      replica.get_unrepaired_timestamps(tokens, request.repaired_version).find_interval_end(tokens);
}

PartitionPull::PartitionPull(Runtime& runtime, rpc::RpcService& rpc, const PullOptions& options,
                             const PullDestination& destination, PullProgress& progress, PartitionKey key)
    : runtime_(runtime),
      rpc_(rpc),
      options_(options),
      destination_(destination),
      progress_(progress),
      key_(std::move(key)),
      request_(create_page_request(runtime, options)) {
  request_.command.first_token = request_.command.last_token = key_.token;
  request_.command.partition_key = key_.bytes;
  request_.snapshot = {.id = runtime.random(), .is_new = true};
}

Task<Result<PartitionPull::Page>> PartitionPull::fetch_next_page() {
  CO_ASSIGN_OR_RETURN(FetchedPage fetched,
                      co_await fetch_page(runtime_, rpc_, options_, destination_, request_, progress_));
  const bool is_first = std::exchange(request_.snapshot->is_new, false);
  Page page{.bound = fetched.end.clustering_bound};
  for (Bytes& piece : fetched.items.mutations) {
    CO_ASSIGN_OR_RETURN(const bool has_data, is_first ? Result<bool>(true) : remove_repeated_header(piece));
    if (has_data) {
      page.pieces.push_back(std::move(piece));
    }
  }
  has_finished_ = !page.bound;
  request_.command.resume_after = std::move(fetched.end);
  co_return page;
}

Task<> PartitionPull::release_snapshot() {
  const messages::ReleaseReadSnapshotRequest request{request_.snapshot->id};
  const rpc::CallOptions call_options{.timeout = snapshot_release_timeout, .stop = options_.stop};
  std::ignore = co_await rpc_.call(options_.source, request, call_options);
}

Task<Result<>> pull_page(Runtime& runtime, rpc::RpcService& rpc, const PullOptions& options,
                         const PullDestination& destination, PullProgress& progress) {
  SummarizePageRequest request = create_page_request(runtime, options);
  request.command.resume_after = progress.position;
  CO_ASSIGN_OR_RETURN(FetchedPage page,
                      co_await fetch_page(runtime, rpc, options, destination, request, progress));
  std::vector<Bytes> mutations;
  std::vector<PartitionKey> large_keys;
  for (const std::span<Bytes> pieces : group_by_partition(page.items.mutations)) {
    const auto [token, key] = read_mutation_key(pieces.front());
    if (is_inside_partition(progress.position, key) || is_inside_partition(page.end, key) ||
        sum_piece_bytes(pieces) > destination.max_write_bytes) {
      large_keys.emplace_back(token, Bytes(key));
    } else {
      mutations.append_range(pieces | std::views::as_rvalue);
    }
  }
  page.items.mutations.clear();
  if (!mutations.empty()) {
    CO_RETURN_IF_ERROR(co_await destination.write_mutations(mutations));
  }
  for (PartitionKey& key : large_keys) {
    if (is_inside_partition(page.end, key.bytes)) {
      page.end.clustering_bound.reset();
    }
    PartitionPull pull(runtime, rpc, options, destination, progress, std::move(key));
    const Result<> written = co_await write_pulled_partition(destination, pull);
    if (!pull.has_finished()) {
      co_await pull.release_snapshot();
    }
    CO_RETURN_IF_ERROR(written);
  }
  progress.partition_count += page.items.partition_count;
  progress.position = std::move(page.end);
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
