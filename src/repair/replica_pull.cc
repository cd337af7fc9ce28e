#include "repair/replica_pull.h"

#include <deque>

#include "coordinator/replica_writes.h"
#include "model/reconcile.h"
#include "replica/admission.h"
#include "replica/purge_service.h"
#include "replica/sync/mutation_join.h"
#include "replica/write_priority.h"
#include "runtime/stop_scope.h"
#include "storage/tablet/partition_import.h"

namespace tabletdb::repair {

namespace {

using replica::PartitionPull;

constexpr Duration pull_step_timeout = 30s;
// A page can go on to the end of a partition of any size.
constexpr Duration page_pull_timeout = 1h;
constexpr Duration destination_poll_interval = 1s;
constexpr std::uint64_t max_logged_difference_bytes = 4 * mebibyte;

// Two holders of a write are a quorum only up to this many replicas.
constexpr std::size_t max_two_holder_quorum_slot_count = 3;

// One chunk for each page: first those that were fetched already, and then the rest of the pull.
class PulledPartitionStream final : public storage::PartitionStream {
 public:
  PulledPartitionStream(PartitionPull& pull, std::deque<PartitionPull::Page> pages,
                        std::function<void(TimestampRange)> on_end)
      : pull_(pull), pages_(std::move(pages)), on_end_(std::move(on_end)), header_{.key = pull.get_key()} {}

  Task<Result<std::optional<storage::PartitionChunk>>> read_chunk() override {
    if (pages_.empty() && !pull_.has_finished()) {
      CO_ASSIGN_OR_RETURN(pages_.emplace_back(), co_await pull_.fetch_next_page());
    }
    if (pages_.empty()) {
      on_end_(timestamps_);
      co_return std::nullopt;
    }
    const PartitionPull::Page page = std::move(pages_.front());
    pages_.pop_front();
    storage::PartitionChunk chunk{header_, page.bound};
    if (!page.pieces.empty()) {
      CO_ASSIGN_OR_RETURN(const Bytes joined, replica::join_partition(page.pieces));
      CO_ASSIGN_OR_RETURN(Partition partition, decode<Partition>(joined));
      merge_partition(chunk.partition, std::move(partition));
    }
    timestamps_.add(chunk.partition);
    header_.deletion = chunk.partition.deletion;
    header_.static_cells = chunk.partition.static_cells;
    co_return chunk;
  }

 private:
  PartitionPull& pull_;
  std::deque<PartitionPull::Page> pages_;
  std::function<void(TimestampRange)> on_end_;
  TimestampRange timestamps_;
  Partition header_;  // Every chunk repeats it.
};

class SingleChunkStream final : public storage::PartitionStream {
 public:
  explicit SingleChunkStream(Partition partition) : chunk_(storage::PartitionChunk{std::move(partition)}) {}

  Task<Result<std::optional<storage::PartitionChunk>>> read_chunk() override {
    co_return std::exchange(chunk_, std::nullopt);
  }

 private:
  std::optional<storage::PartitionChunk> chunk_;
};

// The destination's side of one PullPageRequest.
struct DifferenceWriter {
  const coordinator::RequestContext& context;
  replica::ReplicaService& replicas;
  const PullPageRequest& request;
  rpc::CallContext call;
  std::uint64_t max_write_bytes;

  [[nodiscard]] messages::ReplicaTarget get_target() const {
    return {request.tablet.replicas[request.destination_slot].incarnation, request.tablet.version};
  }

  [[nodiscard]] Task<Result<replica::ReplicaPointer>> find_replica(Token token) const {
    return replicas.find_serving_replica(
        request.tablet.table, get_target(), token,
        {call.caller, context.runtime.executor.get_deadline(pull_step_timeout), call.stop});
  }

  [[nodiscard]] bool may_pull_minority_write() const {
    return request.tablet.replicas.size() > max_two_holder_quorum_slot_count;
  }

  // This replica can become the source of such a write, which no coordinator has sent to it.
  void record_difference(TimestampRange timestamps) const {
    if (may_pull_minority_write()) {
      replicas.get_recent_writes().add_abandoned_timestamps(timestamps);
    }
  }

  // The ordinary write path checks the fence, and forwards to the destination of a move.
  [[nodiscard]] Task<Result<>> write_pieces(const std::vector<Bytes>& pieces) const {
    std::vector<Bytes> mutations;
    for (const std::span<const Bytes> run : replica::group_by_partition(pieces)) {
      CO_ASSIGN_OR_RETURN(mutations.emplace_back(), replica::join_partition(run));
      if (may_pull_minority_write()) {
        CO_ASSIGN_OR_RETURN(const Partition difference, decode<Partition>(mutations.back()));
        record_difference(get_timestamp_range(difference));
      }
    }
    co_return co_await coordinator::write_to_replica(
        context, request.tablet, request.destination_slot, mutations, request.origin,
        context.runtime.executor.get_deadline(pull_step_timeout), call.stop);
  }

  // Several replicas cover the tablet if this shard is ahead in a split or behind in a merge.
  [[nodiscard]] Task<Result<>> copy_purge_histories(const replica::PullOptions& options) const {
    for (Token token = request.tablet.range.get_first_token();; ++token) {
      CO_ASSIGN_OR_RETURN(const replica::ReplicaPointer replica, co_await find_replica(token));
      token = replica->get_descriptor().range.get_last_token();
      CO_RETURN_IF_ERROR(co_await replica::copy_purge_history(context.rpc, options.source, options.target,
                                                              replica, call.stop));
      CO_ASSIGN_OR_RETURN(const bool may_lose_marks, check_last_round(replica, token));
      if (may_lose_marks) {
        co_return make_error(ErrorCode::unavailable,
                             "replica {} takes no purge marks in the last round of a move",
                             get_target().incarnation);
      }
      if (token >= request.tablet.range.get_last_token()) {
        co_return {};
      }
    }
  }

  // Returns true in the last round of a move, which forwards only writes. Files and purge marks from before
  // it reach the destination. Fails unless `replica` still serves.
  [[nodiscard]] Result<bool> check_last_round(const replica::ReplicaPointer& replica, Token token) const {
    const auto serving = replicas.get_admission().try_admit({request.tablet.table, get_target(), token});
    if (!serving || serving->replica != replica) {
      return make_error(ErrorCode::closed, "replica {} does not serve record version {}",
                        get_target().incarnation, request.tablet.version);
    }
    return serving->forwards != nullptr &&
           serving->forwards->get_state() != replica::ForwardQueue::State::idle;
  }

  [[nodiscard]] Result<> admit_files(const replica::ReplicaPointer& replica, Token token) const {
    ASSIGN_OR_RETURN(const bool is_in_last_round, check_last_round(replica, token));
    if (is_in_last_round || replica->is_corrupt()) {
      // `closed` would end the round of a read that another replica can still complete.
      return make_error(ErrorCode::unavailable,
                        "the partition with token {} differs by over {} bytes, and replica {} takes no files "
                        "while it is damaged or in the last round of a move",
                        token, max_write_bytes, get_target().incarnation);
    }
    return {};
  }

  [[nodiscard]] Task<Result<>> write_partition(PartitionPull& pull) const {
    std::deque<PartitionPull::Page> pages;
    std::uint64_t byte_count = 0;
    while (!pull.has_finished() && byte_count <= max_write_bytes) {
      CO_ASSIGN_OR_RETURN(pages.emplace_back(), co_await pull.fetch_next_page());
      byte_count += replica::sum_piece_bytes(pages.back().pieces);
    }
    if (byte_count <= max_write_bytes) {
      std::vector<Bytes> pieces;
      for (PartitionPull::Page& page : pages) {
        pieces.append_range(page.pieces | std::views::as_rvalue);
      }
      co_return co_await write_pieces(pieces);
    }
    const Token token = pull.get_key().token;
    CO_ASSIGN_OR_RETURN(const replica::ReplicaPointer replica, co_await find_replica(token));
    storage::PartitionImport partition{
        std::make_unique<PulledPartitionStream>(pull, std::move(pages),
                                                std::bind_front(&DifferenceWriter::record_difference, this)),
        replica::get_space_priority(request.origin, replicas.get_unconfirmed_replicas(),
                                    replica->get_descriptor()),
        request.tablet.version, [&] { return admit_files(replica, token); }, call.stop};
    co_return co_await storage::import_partition(replica, std::move(partition));
  }
};

Task<> stop_when_unresponsive(const coordinator::RequestContext& context, NodeId node, StopScope& scope) {
  for (Duration downtime{}; downtime < pull_step_timeout;) {
    if (!co_await sleep_for(destination_poll_interval, scope.get_token())) {
      co_return;
    }
    downtime = context.rpc.is_responsive(node) ? Duration::zero() : downtime + destination_poll_interval;
  }
  scope.request_stop();
}

}  // namespace

Task<Result<replica::PullProgress>> pull_replica_page(const coordinator::RequestContext& context,
                                                      replica::ReplicaService& replicas,
                                                      std::uint64_t max_write_bytes, PullPageRequest request,
                                                      rpc::CallContext call) {
  const topology::TabletRecord& tablet = request.tablet;
  if (std::max(request.source_slot, request.destination_slot) >= tablet.replicas.size()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "tablet {} has {} replicas, but slots {} and {} were named", tablet.range,
                         tablet.replicas.size(), request.source_slot, request.destination_slot);
  }
  CO_ASSIGN_OR_RETURN(ShardAddress source, context.find_address(tablet.replicas[request.source_slot]));
  replica::PullOptions options{.source = std::move(source),
                               .table = tablet.table,
                               .target = {tablet.replicas[request.source_slot].incarnation, tablet.version},
                               .range = request.range,
                               .repaired_version = tablet.repaired_version,
                               .purge_horizon = tablet.purge_horizon,
                               .stop = call.stop,
                               .scheduling_class = request.scheduling_class,
                               .next_purge_horizon = tablet.next_purge_horizon,
                               .copied_files = std::move(request.copied_files),
                               .finds_source_differences = request.origin == messages::WriteOrigin::repair};
  if (request.origin == messages::WriteOrigin::read_repair) {
    // A read has seen the difference, whatever the last repair has covered.
    options.required_timestamp = request.range.min_timestamp;
    options.purge_horizon = {};
  }
  // A write that needs most of the commit log would stall the clients' writes until a flush.
  const DifferenceWriter writer{context, replicas, request, std::move(call),
                                std::min(max_logged_difference_bytes, max_write_bytes / 2)};
  const replica::PullDestination destination{std::bind_front(&DifferenceWriter::find_replica, &writer),
                                             std::bind_front(&DifferenceWriter::write_pieces, &writer),
                                             std::bind_front(&DifferenceWriter::write_partition, &writer),
                                             writer.max_write_bytes};
  replica::PullProgress progress{.position = std::move(request.resume_after)};
  CO_RETURN_IF_ERROR(
      co_await replica::pull_page(context.runtime, context.rpc, options, destination, progress));
  // The replicas that remain must also know what only a dropped one has purged.
  if (tablet.is_shrinking && request.origin == messages::WriteOrigin::repair &&
      progress.has_finished(request.range)) {
    CO_RETURN_IF_ERROR(co_await writer.copy_purge_histories(options));
  }
  co_return progress;
}

Task<Result<Acknowledgement>> import_write(const coordinator::RequestContext& context,
                                           replica::ReplicaService& replicas, ImportWriteRequest request,
                                           rpc::CallContext call) {
  if (request.slot >= request.tablet.replicas.size()) {
    co_return make_error(ErrorCode::invalid_argument, "tablet {} has no slot {}", request.tablet.range,
                         request.slot);
  }
  CO_ASSIGN_OR_RETURN(Partition partition, decode<Partition>(request.partition));
  const Token token = partition.key.token;
  const PullPageRequest page{.tablet = std::move(request.tablet), .destination_slot = request.slot};
  const DifferenceWriter writer{context, replicas, page, call, request.partition.size() - 1};
  CO_ASSIGN_OR_RETURN(const replica::ReplicaPointer replica, co_await writer.find_replica(token));
  replicas.get_recent_writes().record_writes(call.caller, request.progress, get_timestamp_range(partition));
  storage::PartitionImport import{std::make_unique<SingleChunkStream>(std::move(partition)),
                                  storage::SpacePriority::write, page.tablet.version,
                                  [&] { return writer.admit_files(replica, token); }, call.stop};
  CO_RETURN_IF_ERROR(co_await storage::import_partition(replica, std::move(import)));
  co_return Acknowledgement{};
}

Task<Result<replica::PullProgress>> request_page_pull(const coordinator::RequestContext& context,
                                                      const PullPageRequest& request, std::stop_token stop) {
  const topology::ReplicaLocation destination = request.tablet.replicas[request.destination_slot];
  CO_ASSIGN_OR_RETURN(ShardAddress address, context.find_address(destination));
  StopScope scope(stop);
  TaskGroup monitor(co_await get_task_context());
  monitor.spawn(stop_when_unresponsive(context, destination.node, scope));
  const rpc::CallOptions options{page_pull_timeout, rpc::Channel::bulk, scope.get_token()};
  Result<replica::PullProgress> progress = co_await context.rpc.call(std::move(address), request, options);
  scope.request_stop();
  co_await monitor.join();
  if (!progress && progress.error().code == ErrorCode::cancelled && !stop.stop_requested()) {
    co_return make_error(ErrorCode::timeout, "node {} stopped responding during a pull of tablet {}",
                         destination.node, request.tablet.range);
  }
  co_return progress;
}

}  // namespace tabletdb::repair
