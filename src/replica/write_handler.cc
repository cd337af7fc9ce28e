#include "replica/write_handler.h"

#include <ranges>

#include "base/prefetch.h"
#include "replica/write_priority.h"

namespace tabletdb::replica {

using messages::UnappliedWrites;

namespace {

// Bounds the memory of small writes while the disk stalls. The RPC layer bounds their bytes.
constexpr std::size_t max_logging_write_count = 32'768;

ReplicaQuery make_query(const messages::WriteRequest& request) {
  return {request.table, request.target, request.token, false, std::nullopt, request.table_version};
}

// A full or overloaded shard refuses most writes of a batch, and says so once.
bool can_share_cause(const UnappliedWrites::Cause& left, const UnappliedWrites::Cause& right) {
  const auto* left_error = std::get_if<Error>(&left);
  const auto* right_error = std::get_if<Error>(&right);
  return left_error != nullptr && right_error != nullptr && left_error->code == right_error->code &&
         (left_error->code == ErrorCode::disk_full || left_error->code == ErrorCode::overloaded);
}

// The result is valid until the next suspension.
WriteObserver* begin_observed_writes(const Admission& admission, TimePoint receive_time) {
  WriteObserver* observer = admission.get_write_observer();
  if (observer != nullptr) {
    observer->begin_writes(receive_time);
  }
  return observer;
}

}  // namespace

struct WriteHandler::Batch {
  const messages::WriteBatchRequest& request;
  rpc::CallContext context;  // For the waits for replicas.
  std::vector<storage::WriteInput> inputs;
  std::vector<std::uint32_t> input_indexes;  // In the request.
  std::vector<UnappliedWrites> unapplied_writes;

  [[nodiscard]] bool is_unapplied(std::uint32_t index) const {
    return std::ranges::any_of(unapplied_writes, [&](const UnappliedWrites& writes) {
      return index >= writes.first_index && index < writes.end_index;
    });
  }
  void add_unapplied_write(std::uint32_t index, bool is_logged, UnappliedWrites::Cause cause) {
    UnappliedWrites* last = unapplied_writes.empty() ? nullptr : &unapplied_writes.back();
    if (last != nullptr && last->end_index == index && last->is_logged == is_logged &&
        can_share_cause(last->cause, cause)) {
      ++last->end_index;
    } else {
      unapplied_writes.push_back({index, index + 1, is_logged, std::move(cause)});
    }
  }
};

WriteHandler::WriteHandler(ReplicaContext shard, Admission& admission, RecentWrites& recent_writes,
                           const RequestMemoryLimits& memory_limits)
    : shard_(shard),
      admission_(admission),
      recent_writes_(recent_writes),
      max_waiting_bytes_(memory_limits.replica_request_bytes / 2) {
  shard.register_handler(this, &WriteHandler::handle_writes);
  shard.rpc.limit_running_requests(messages::WriteBatchRequest::verb, memory_limits.replica_request_bytes);
}

Task<Result<messages::WriteBatchResponse>> WriteHandler::handle_guarded_writes(
    messages::WriteBatchRequest request, rpc::CallContext context, const std::function<Result<>()>* guard) {
  const TimePoint start_time = shard_.get_time();
  if (start_time >= context.deadline) {
    shard_.runtime.sync_points.mark("replica.write.expired");
    co_return make_refusal(ErrorCode::overloaded, "the writes timed out before the replica could start them");
  }
  if (logging_write_count_ >= max_logging_write_count) {
    co_return make_refusal(ErrorCode::overloaded, "{} writes are waiting for the commit log of the replica",
                           logging_write_count_);
  }
  if (!request.timestamps.is_empty()) {
    recent_writes_.record_writes(context.caller, request.progress, request.timestamps);
  }
  shard_.runtime.sync_points.mark("replica.write.batch");
  Batch batch{request, context};
  while (const std::optional<std::uint32_t> index = admit_writes(batch)) {
    co_await wait_for_replica(batch, *index, false);
  }
  logging_write_count_ += batch.inputs.size();
  auto logged_writes = co_await shard_.storage.log_writes(batch.inputs, context.deadline);
  logging_write_count_ -= batch.inputs.size();
  if (!logged_writes) {
    co_return std::unexpected(std::move(logged_writes).error());
  }

  prefetch_bytes(request.writes.data(), std::span(request.writes).size_bytes());
  WriteObserver* observer = begin_observed_writes(admission_, start_time);
  TimePoint response_time = TimePoint::min();
  for (auto [index, input, logged] : std::views::zip(batch.input_indexes, batch.inputs, *logged_writes)) {
    if (!logged) {
      refuse_write(batch, index, false, std::move(logged).error());
      continue;
    }
    std::optional<ServingReplica> serving = admission_.try_admit(make_query(request.writes[index]));
    if (!serving) {
      shard_.runtime.sync_points.mark("replica.write.stopped_after_log");
      serving = co_await wait_for_replica(batch, index, true);
      observer = begin_observed_writes(admission_, start_time);
    }
    Result<> allowed = serving && guard != nullptr ? (*guard)() : Result<>();
    if (serving && allowed && observer != nullptr) {
      allowed = observer->check_write(request.writes[index].origin);
    }
    if (!allowed) {
      refuse_write(batch, index, true, std::move(allowed).error());
      continue;
    }
    if (Result<> applied = serving ? apply_write(*serving, *std::move(logged), input.partition) : Result<>();
        !applied) {
      refuse_write(batch, index, true, std::move(applied).error());
    } else if (serving) {
      admission_.get_activity().record_write(serving->replica->get_descriptor(), input.partition, start_time,
                                             shard_.get_time());
      if (observer != nullptr) {
        const messages::WriteRequest& write = request.writes[index];
        response_time =
            std::max(response_time, observer->add_write(write.table, write.origin, input.partition));
      }
    }
  }
  if (response_time > shard_.get_time()) {
    logged_writes->clear();
    co_await sleep_for(response_time - shard_.get_time(), {});
  }
  std::ranges::sort(batch.unapplied_writes, {}, &UnappliedWrites::first_index);
  const bool expects_space = !batch.unapplied_writes.empty() && shard_.storage.expects_space();
  co_return messages::WriteBatchResponse{std::move(batch.unapplied_writes), expects_space};
}

std::optional<std::uint32_t> WriteHandler::admit_writes(Batch& batch) const {
  const std::vector<messages::WriteRequest>& writes = batch.request.writes;
  batch.inputs.clear();
  batch.inputs.reserve(writes.size());
  batch.input_indexes.clear();
  batch.input_indexes.reserve(writes.size());
  ByteReader partitions(batch.request.partitions);
  for (std::uint32_t index = 0; index < writes.size(); ++index) {
    const BytesView partition = partitions.read_length_prefixed();  // Storage refuses a missing one.
    if (batch.is_unapplied(index)) {
      continue;
    }
    if (const std::optional<ServingReplica> serving = admission_.try_admit(make_query(writes[index]))) {
      // The incarnation differs from the request's in the upper half of a tablet that is yet to be merged.
      const storage::ReplicaDescriptor& replica = serving->replica->get_descriptor();
      batch.inputs.push_back({replica.incarnation, partition,
                              get_space_priority(writes[index].origin, shard_.unconfirmed, replica)});
      batch.input_indexes.push_back(index);
    } else if (batch.request.can_wait) {
      return index;
    } else {
      batch.add_unapplied_write(index, false, UnappliedWrites::Deferral());
    }
  }
  return std::nullopt;
}

Task<std::optional<ServingReplica>> WriteHandler::wait_for_replica(Batch& batch, std::uint32_t index,
                                                                   bool is_logged) {
  if (!batch.request.can_wait) {
    batch.add_unapplied_write(index, is_logged, UnappliedWrites::Deferral());
    co_return std::nullopt;
  }
  Result<ServingReplica> serving;
  if (waiting_bytes_ < max_waiting_bytes_) {
    const std::size_t batch_bytes =
        batch.request.partitions.size() + std::span(batch.request.writes).size_bytes();
    waiting_bytes_ += batch_bytes;
    serving = co_await admission_.admit(make_query(batch.request.writes[index]), batch.context);
    waiting_bytes_ -= batch_bytes;
  } else {
    serving = make_error(ErrorCode::overloaded, "writes of {} bytes are waiting for replicas of this shard",
                         waiting_bytes_);
  }
  if (serving) {
    co_return *std::move(serving);
  }
  Error error = std::move(serving).error();
  if (error.code == ErrorCode::unavailable) {
    batch.context.deadline = shard_.get_time();  // The other writes do not repeat the wait.
  }

  refuse_write(batch, index, is_logged, std::move(error));
  co_return std::nullopt;
}

void WriteHandler::refuse_write(Batch& batch, std::uint32_t index, bool is_logged, Error error) const {
  if (error.code == ErrorCode::closed) {
    batch.add_unapplied_write(index, is_logged,
                              admission_.make_redirect(make_query(batch.request.writes[index])));
  } else {
    error.set_may_be_applied(is_logged);
    batch.add_unapplied_write(index, is_logged, std::move(error));
  }
}

Result<> WriteHandler::apply_write(const ServingReplica& serving, storage::LoggedWrite logged,
                                   BytesView partition) {
  RETURN_IF_ERROR(serving.replica->apply(std::move(logged)));
  admission_.count_request(*serving.replica);
  if (serving.forwards != nullptr) {
    serving.forwards->push(partition);
  }
  return {};
}

}  // namespace tabletdb::replica
