#include "storage/write/write_path.h"

#include <ranges>

#include "base/codec.h"
#include "base/prefetch.h"
#include "runtime/disk/disk_scheduler.h"
#include "storage/core/shard_core.h"

namespace tabletdb::storage {

namespace {

// No write waits for a flush this close to its deadline, so that its caller gets a refusal and not a timeout.
constexpr Duration deadline_margin = 500ms;

// Allows for the index and filter entries of a partition that does not compress.
std::uint64_t estimate_flush_bytes(BytesView partition) { return partition.size() + 16; }

// Returns an empty reservation unless the client writes of `inputs` all fit.
SpaceReservation reserve_client_space(DiskBudget& budget, std::span<const WriteInput> inputs) {
  std::uint64_t flush_bytes = 0;
  for (const WriteInput& input : inputs) {
    flush_bytes += input.priority == SpacePriority::write ? estimate_flush_bytes(input.partition) : 0;
  }
  SpaceReservation space(budget, SpacePriority::write);
  std::ignore = space.grow(flush_bytes);
  return space;
}

Result<> reserve_flush_space(PendingWrite& write, const WriteInput& input, SpaceReservation& client_space,
                             bool starts_memtable) {
  const std::uint64_t flush_bytes =
      estimate_flush_bytes(input.partition) + (starts_memtable ? block_bytes : 0);
  return input.priority == SpacePriority::write && client_space.get_bytes() >= flush_bytes
             ? write.flush_space.take_from(client_space, flush_bytes)
             : write.flush_space.grow_for_write(flush_bytes, input.partition);
}

// Writes that wait for the log force small flushes, whose files take more blocks than were reserved. So a
// long queue of admitted writes could pass every limit.
Result<> renew_flush_space(const DiskBudget& budget, std::span<PendingWrite* const> writes) {
  if (budget.can_admit(SpacePriority::write, 0)) {
    return {};
  }
  for (PendingWrite* write : writes) {
    const std::uint64_t flush_bytes = write->flush_space.get_bytes();
    write->flush_space.release();
    RETURN_IF_ERROR(write->flush_space.grow_for_write(flush_bytes, write->encoded_partition));
  }
  return {};
}

// A new memtable takes a block without a limit, and a burst of small writes can start one in every group.
// `groups` has those of the earlier writes of the batch.
bool will_start_memtable(const ShardCore& shard, const ReplicaLookup& replicas, const PendingWrite& write,
                         std::set<RangeKey>& groups) {
  const Token token = write.partition.token;
  const auto group = replicas.find_state(write.incarnation, token)->try_enter_write_group(token);
  return group && !(*group)->memtables.has_unsealed_writes() && groups.insert((*group)->key).second &&
         shard.pending_writes.get_min_pending_position((*group)->key) == shard.log.get_next_position();
}

// What a write needs has left the CPU cache during the sync, and is a chain of pointers. In these short loops
// the cache misses of different writes overlap.
void prefetch_for_apply(const ReplicaLookup& replicas, std::span<const PendingWrite* const> writes) {
  constexpr std::size_t max_prefetched_bytes = 256;
  for (const PendingWrite* write : writes) {
    prefetch_object(*write);
  }
  std::vector<const MemtableList*> memtable_lists;
  memtable_lists.reserve(writes.size());
  for (const PendingWrite* write : writes) {
    prefetch_bytes(write->encoded_partition.begin(),
                   std::min(write->encoded_partition.size(), max_prefetched_bytes));
    const Token token = write->partition.token;
    const ReplicaState* replica = replicas.find_state(write->incarnation, token);
    if (const auto group = replica != nullptr ? replica->try_enter_write_group(token) : std::nullopt) {
      prefetch_object((*group)->memtables);
      prefetch_object((*group)->purge_history.max_lifetime);
      prefetch_object((*group)->flush);
      memtable_lists.push_back(&(*group)->memtables);
    }
  }
  for (const MemtableList* memtables : memtable_lists) {
    memtables->prefetch_write_state();
  }
}

// Decodes only a write whose time bounds do not show that it is within the known lifetime.
void record_lifetime(PurgeHistory& history, const EncodedPartition& parsed, BytesView encoded) {
  const TimeBounds& bounds = parsed.row_time_bounds;
  const auto are_rows_covered = [&] {
    return bounds.max_end_time == WallSeconds::min() ||
           (bounds.max_end_time != WallSeconds::max() &&
            bounds.max_end_time <= convert_to_wall_seconds(bounds.min_timestamp) + history.max_lifetime);
  };
  if (history.max_lifetime == unbounded_lifetime || (parsed.header.empty() && are_rows_covered())) {
    return;
  }
  history.max_lifetime = std::max(history.max_lifetime, get_max_lifetime(*decode<Partition>(encoded)));
}

}  // namespace

Result<std::unique_ptr<PendingWrite>> WritePath::begin_write(const WriteInput& input) {
  if (input.partition.size() > shard_.log.get_max_payload_bytes()) {
    return make_error(ErrorCode::invalid_argument,
                      "the mutation has {} bytes, but this shard's commit log of {} bytes takes at most {}",
                      input.partition.size(), shard_.log.get_size_bytes(),
                      shard_.log.get_max_payload_bytes());
  }
  auto write = std::make_unique<PendingWrite>(shard_, input);
  Result<EncodedPartition> parsed = parse_partition(write->encoded_partition);
  if (!parsed) {
    return make_error(ErrorCode::invalid_argument, "the mutation is invalid: {}", parsed.error());
  }
  const ReplicaState* replica = replicas_.find_state(input.incarnation, parsed->token);
  if (replica == nullptr) {
    return make_error(ErrorCode::closed, "no replica of incarnation {} covers token {}", input.incarnation,
                      parsed->token);
  }
  write->incarnation = replica->descriptor.incarnation;
  write->partition = *std::move(parsed);
  shard_.pending_writes.link(*write);
  return write;
}

Task<Result<std::vector<Result<LoggedWrite>>>> WritePath::log_writes(std::span<const WriteInput> inputs,
                                                                     TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const auto operation, shard_.begin_operation());
  std::vector<Result<LoggedWrite>> results;
  std::vector<PendingWrite*> writes;  // Those of `results` that have not failed, in order.
  results.reserve(inputs.size());
  writes.reserve(inputs.size());
  std::uint64_t log_bytes = 0;
  // The shards of a node contend for the budget, so it is consulted once for the client writes of a batch.
  SpaceReservation client_space = reserve_client_space(shard_.budget, inputs);
  // Not the pressure, which omits the space that pins and compactions hold.
  const bool is_space_critical =
      shard_.budget.get_used_bytes() > shard_.budget.get_limit_bytes(SpacePriority::background);
  std::set<RangeKey> groups;
  const auto admit_write = [&](const WriteInput& input) -> Result<LoggedWrite> {
    ASSIGN_OR_RETURN(std::unique_ptr<PendingWrite> write, begin_write(input));
    const std::uint64_t record_bytes =
        input.partition.size() + (writes.empty() ? 0 : CommitLog::max_record_overhead_bytes);
    if (log_bytes + record_bytes > shard_.log.get_max_payload_bytes()) {
      return make_error(ErrorCode::overloaded, "the commit log takes at most {} bytes of one batch",
                        shard_.log.get_max_payload_bytes());
    }
    const bool starts_memtable = is_space_critical && will_start_memtable(shard_, replicas_, *write, groups);
    if (Result<> reserved = reserve_flush_space(*write, input, client_space, starts_memtable); !reserved) {
      groups.clear();
      return std::unexpected(std::move(reserved).error());
    }
    log_bytes += record_bytes;
    writes.push_back(write.get());
    return LoggedWrite(std::move(write));
  };
  std::ranges::transform(inputs, std::back_inserter(results), admit_write);
  client_space.release();
  if (writes.empty()) {
    co_return results;
  }

  // The batch waits as a whole: a logged part would hold the segments for which the rest waits.
  Result<> capacity;
  if (waiting_batch_count_ > 0 || !shard_.has_write_capacity(log_bytes)) {
    capacity = co_await wait_for_capacity(log_bytes, deadline);
    capacity = capacity.and_then([&] { return renew_flush_space(shard_.budget, writes); });
  }
  if (capacity) {
    for (PendingWrite* write : writes | std::views::filter(&PendingWrite::is_linked)) {
      write->location = shard_.log.append(write->incarnation, write->encoded_partition);
    }
    CO_RETURN_IF_ERROR(co_await shard_.log.commit());
  }
  prefetch_for_apply(replicas_, writes);
  auto next_write = writes.begin();
  for (Result<LoggedWrite>& result : results) {
    if (result && !(*next_write++)->location) {
      result = capacity
                   ? make_error(ErrorCode::closed, "the replica was fenced or removed while the write waited")
                   : std::unexpected(capacity.error());
    }
  }
  co_return results;
}

// On success there is capacity in the step in which the task completes.
Task<Result<>> WritePath::wait_for_capacity(std::uint64_t payload_bytes, TimePoint deadline) {
  shard_.runtime.sync_points.mark("storage.write.blocked");
  if (deadline != no_deadline) {
    deadline -= std::min(deadline_margin, (deadline - shard_.runtime.executor.get_time()) / 2);
  }
  const std::stop_token stop = shard_.tasks.get_stop_token();
  ++waiting_batch_count_;
  WaitStatus status = WaitStatus::timed_out;
  if (const auto permit = co_await admission_.acquire(1, stop, deadline)) {
    flusher_.set_blocked_write(payload_bytes);
    shard_.runtime.disk_scheduler.add_flush_waiters(shard_.runtime.executor, 1);
    status = co_await shard_.log.get_release_condition().wait_until(
        [&] { return shard_.has_write_capacity(payload_bytes) || flusher_.is_out_of_space(); }, stop,
        deadline);
    shard_.runtime.disk_scheduler.add_flush_waiters(shard_.runtime.executor, -1);
    flusher_.set_blocked_write(std::nullopt);
  }
  --waiting_batch_count_;
  CO_RETURN_IF_ERROR(shard_.begin_operation());
  if (!shard_.has_write_capacity(payload_bytes) && flusher_.is_out_of_space()) {
    co_return make_error(
        ErrorCode::disk_full,
        "the disk is full: a write of {} bytes needs a flush, for which the file system of {} has no space",
        payload_bytes, shard_.options.directory);
  }
  if (status != WaitStatus::ready) {
    co_return make_error(
        ErrorCode::overloaded,
        "no flush freed space for a write of {} bytes before its deadline; the commit log has "
        "{} bytes and the memtables use {} of {} bytes",
        payload_bytes, shard_.log.get_size_bytes(), shard_.statistics.memtable_bytes,
        shard_.sizes.memtable_limit_bytes);
  }
  co_return {};
}

void WritePath::apply(PendingWrite& write, const GroupHolder& group) {
  shard_.pending_writes.unlink(write);
  // The memtable reserves its first block itself.
  if (write.flush_space.get_bytes() > estimate_flush_bytes(write.encoded_partition)) {
    std::ignore =
        SpaceReservation(shard_.budget, SpacePriority::committed).take_from(write.flush_space, block_bytes);
  }
  record_lifetime(group->purge_history, write.partition, write.encoded_partition);
  group->memtables.apply(shard_, write.partition, *std::move(write.location), std::move(write.flush_space));
  flusher_.update_group(group);
}

void WritePath::discard_record(const PendingWrite& write) {
  if (ReplicaState* replica = replicas_.find_state(write.incarnation, write.partition.token)) {
    replica->discard_record(write.decode_partition(), write.location->position);
  }
}

Result<> WritePath::replay(CommitLog::Location location, IncarnationId incarnation, BytesView partition) {
  ASSIGN_OR_RETURN(const EncodedPartition parsed, parse_partition(partition));
  const Token token = parsed.token;
  const ReplicaState* replica = replicas_.find_state(incarnation, token);
  if (replica == nullptr || !replica->descriptor.replay.accepts(incarnation, token, location.position)) {
    return {};
  }
  const std::optional<GroupHolder> group = replica->try_enter_write_group(token);
  if (group && location.position >= (*group)->memtables.get_flushed_position()) {
    SpaceReservation flush_space(shard_.budget, SpacePriority::committed);
    RETURN_IF_ERROR(flush_space.grow(estimate_flush_bytes(partition)));
    record_lifetime((*group)->purge_history, parsed, partition);
    (*group)->memtables.apply(shard_, parsed, std::move(location), std::move(flush_space));
    flusher_.update_group(*group);
  }
  return {};
}

}  // namespace tabletdb::storage
