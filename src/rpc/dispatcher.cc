#include "rpc/dispatcher.h"

namespace tabletdb::rpc {

void Dispatcher::register_handler(std::string_view verb, RawHandler handler,
                                  SchedulingClass scheduling_class) {
  verbs_[get_verb_id(verb)] = std::make_unique<Verb>(std::string(verb), std::move(handler), scheduling_class);
}

void Dispatcher::submit(std::unique_ptr<IncomingCall> call) {
  if (&call->origin == &executor_) {
    dispatch(std::move(call));
  } else {
    executor_.post([this, call = std::move(call)]() mutable { dispatch(std::move(call)); });
  }
}

void Dispatcher::dispatch(std::unique_ptr<IncomingCall> call) {
  throttle_.record_call(call->has_caller_late_requests);
  if (Result<Verb*> verb = admit(*call)) {
    const TaskContext context{&executor_, (*verb)->scheduling_class, call->priority};
    spawn_detached(context, run_handler(**verb, std::move(call)));
  } else {
    call->message = std::unexpected(std::move(verb).error());
    return_result(std::move(call));
  }
}

Result<Dispatcher::Verb*> Dispatcher::admit(const IncomingCall& call) {
  if (stop_.stop_requested()) {
    return make_refusal(ErrorCode::unavailable, "the target node is closing");
  }
  const auto found = verbs_.find(call.verb);
  if (found == verbs_.end()) {
    return make_refusal(ErrorCode::unavailable, "the target shard has no handler for verb id {:016x}",
                        call.verb);
  }
  Verb& verb = *found->second;
  if (verb.running_call_count >= max_running_calls_per_verb ||
      (verb.running_call_count > 0 && verb.running_bytes + call.message->size() > verb.max_running_bytes)) {
    return make_refusal(ErrorCode::overloaded, "the target shard is already running {} {} calls of {} bytes",
                        verb.running_call_count, verb.name, verb.running_bytes);
  }
  ++verb.running_call_count;
  verb.running_bytes += call.message->size();
  return &verb;
}

Task<> Dispatcher::run_handler(Verb& verb, std::unique_ptr<IncomingCall> call) {
  const std::size_t request_bytes = call->message->size();
  call->message = co_await verb.handler(*std::move(call->message), {call->caller, call->deadline, stop_});
  call->position = get_position_();
  --verb.running_call_count;
  verb.running_bytes -= request_bytes;
  if (call->message && call->message->size() > max_message_bytes) {
    call->message =
        make_error(ErrorCode::internal, "the {} response of {} bytes exceeds the limit of {} bytes",
                   verb.name, call->message->size(), max_message_bytes);
  } else if (call->message) {
    if (const Result<> result = version_gate_.check_writable(peek_format_version(*call->message), verb.name);
        !result) {
      call->message = make_error(result.error().code, "the response to {}", result.error());
    }
  }
  return_result(std::move(call));
}

void Dispatcher::return_result(std::unique_ptr<IncomingCall> call) {
  Executor& origin = call->origin;
  auto deliver = [call = std::move(call)] { call->sink.deliver_result(*call); };
  if (&origin == &executor_) {
    deliver();
  } else {
    origin.post(std::move(deliver));
  }
}

void DispatcherTable::submit(ShardIndex shard, std::unique_ptr<IncomingCall> call) const {
  if (shard < dispatchers_.size()) {
    call->shard = shard;
    dispatchers_[shard]->submit(std::move(call));
  } else {
    call->message = make_refusal(ErrorCode::unavailable, "the target shard is {}, but the node has {} shards",
                                 shard, dispatchers_.size());
    call->sink.deliver_result(*call);
  }
}

}  // namespace tabletdb::rpc
