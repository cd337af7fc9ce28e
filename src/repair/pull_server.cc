#include "repair/pull_server.h"

#include "coordinator/response_age.h"
#include "repair/replica_pull.h"

namespace tabletdb::repair {

namespace {

constexpr Duration new_replica_poll_interval = 1s;
constexpr std::size_t max_read_pull_count = 8;
// Most callers get their quorum from another replica and cannot cancel the call. The others repeat it.
constexpr Duration read_pull_queue_timeout = 100ms;

}  // namespace

PullServer::PullServer(const coordinator::RequestContext& context, replica::ReplicaService& replicas,
                       storage::ShardStorage& storage, const LocalTablets& tablets)
    : context_(context),
      replicas_(replicas),
      storage_(storage),
      unconfirmed_writes_(tablets, replicas.get_recent_writes(), storage),
      sync_source_(context.runtime, context.rpc, replicas, storage.get_memory_limit_bytes(),
                   std::bind_front(&UnconfirmedWrites::widen_range, &unconfirmed_writes_)) {
  replicas.set_file_copy_filter(std::bind_front(&UnconfirmedWrites::remove_divided_files,
                                                &unconfirmed_writes_, std::cref(context.view)));
  context.rpc.register_handler<PullPageRequest>(
      [this](PullPageRequest request, rpc::CallContext call) {
        const SchedulingClass scheduling_class =
            std::min(request.scheduling_class, SchedulingClass::catch_up);
        return run_in_class(scheduling_class,
                            pull_replica_page(context_, replicas_, storage_.get_max_write_bytes(),
                                              std::move(request), std::move(call)));
      },
      SchedulingClass::streaming);
  context.rpc.register_handler<ImportWriteRequest>(
      std::bind_front(import_write, std::cref(context_), std::ref(replicas_)), SchedulingClass::streaming);
  context.rpc.register_handler<coordinator::PullForReadRequest>(
      std::bind_front(&PullServer::pull_for_read, this));
  coordinator::register_uptime_handler(context);
}

void PullServer::start(TaskGroup& tasks) {
  unconfirmed_writes_.update_replicas();
  tasks.spawn([this, stop = tasks.get_stop_token()]() -> Task<> {
    while (co_await sleep_for(new_replica_poll_interval, stop)) {
      unconfirmed_writes_.update_replicas();
    }
  });
}

// The reads of one partition take turns, so that only the first transfers a large difference.
Task<Result<Acknowledgement>> PullServer::pull_for_read(coordinator::PullForReadRequest request,
                                                        rpc::CallContext call) {
  const std::pair key(request.tablet.table, request.range.first_token);
  const auto can_start = [&] {
    return read_pulls_.size() < max_read_pull_count && !read_pulls_.contains(key);
  };
  const TimePoint deadline = context_.runtime.executor.get_deadline(read_pull_queue_timeout);
  if (co_await read_pull_ended_.wait_until(can_start, call.stop, deadline) != WaitStatus::ready) {
    co_return make_error(ErrorCode::timeout, "the read repair of token {} is waiting for {} earlier ones",
                         key.second, read_pulls_.size());
  }
  read_pulls_.insert(key);
  const Result<> pulled = co_await pull_range(std::move(request), std::move(call));
  read_pulls_.erase(key);
  read_pull_ended_.notify_all();
  co_return pulled.transform([] { return Acknowledgement{}; });
}

Task<Result<>> PullServer::pull_range(coordinator::PullForReadRequest request, rpc::CallContext call) {
  PullPageRequest page{.tablet = std::move(request.tablet),
                       .destination_slot = request.destination_slot,
                       .source_slot = request.source_slot,
                       .range = request.range,
                       .origin = messages::WriteOrigin::read_repair,
                       .scheduling_class = SchedulingClass::foreground};
  while (page.resume_after != ReadPosition{page.range.last_token}) {
    CO_ASSIGN_OR_RETURN(
        replica::PullProgress progress,
        co_await pull_replica_page(context_, replicas_, storage_.get_max_write_bytes(), page, call));
    page.resume_after = std::move(progress.position);
  }
  co_return {};
}

}  // namespace tabletdb::repair
