// Runs the handlers of one shard. Only submit() may be called from another shard.
#pragma once

#include <memory>

#include <boost/unordered/unordered_flat_map.hpp>

#include "rpc/frame.h"
#include "runtime/gate.h"
#include "runtime/runtime.h"

namespace tabletdb::rpc {

struct IncomingCall;

// Receives results on the shard on which the calls entered the node.
class ResultSink {
 public:
  virtual ~ResultSink() = default;
  virtual void deliver_result(IncomingCall& call) = 0;
};

// Created and destroyed on `origin`; owned by the handler's shard in between.
struct IncomingCall {
  Executor& origin;
  ResultSink& sink;
  Gate::Holder sink_holder;
  CallId id;
  VerbId verb;
  NodeId caller;
  TimePoint deadline;
  bool has_caller_late_requests;
  Priority priority;
  Result<Bytes> message;  // The request, and later the result.
  ShardIndex shard = 0;
  DurablePosition position;  // Of that shard, when the handler returned.
};

class Dispatcher {
 public:
  // `stop` is passed to the handlers. Once it is requested, calls are refused.
  Dispatcher(Runtime& runtime, std::stop_token stop)
      : executor_(runtime.executor),
        throttle_(runtime.background_throttle),
        version_gate_(runtime.version_gate),
        stop_(std::move(stop)) {}

  void register_handler(std::string_view verb, RawHandler handler, SchedulingClass scheduling_class);
  void limit_running_requests(std::string_view verb, std::size_t max_bytes) {
    verbs_.at(get_verb_id(verb))->max_running_bytes = max_bytes;
  }
  void set_position_source(PositionSource source) { get_position_ = std::move(source); }
  // Delivers exactly one result, possibly before it returns. REQUIRES: called on call->origin.
  void submit(std::unique_ptr<IncomingCall> call);

 private:
  struct Verb {
    std::string name;
    RawHandler handler;
    SchedulingClass scheduling_class;
    std::size_t running_call_count = 0;
    std::size_t running_bytes = 0;
    std::size_t max_running_bytes = max_running_bytes_per_verb;
  };

  void dispatch(std::unique_ptr<IncomingCall> call);
  [[nodiscard]] Result<Verb*> admit(const IncomingCall& call);
  Task<> run_handler(Verb& verb, std::unique_ptr<IncomingCall> call);
  void return_result(std::unique_ptr<IncomingCall> call);

  Executor& executor_;
  BackgroundThrottle& throttle_;
  const VersionGate& version_gate_;
  std::stop_token stop_;
  PositionSource get_position_ = [] { return DurablePosition{}; };
  boost::unordered_flat_map<VerbId, std::unique_ptr<Verb>> verbs_;
};

// The dispatchers of all shards of a node. Immutable once the node is constructed.
class DispatcherTable {
 public:
  void add_dispatcher(Dispatcher& dispatcher) { dispatchers_.push_back(&dispatcher); }
  // As Dispatcher::submit(); the result is `unavailable` if there is no such shard.
  void submit(ShardIndex shard, std::unique_ptr<IncomingCall> call) const;

 private:
  std::vector<Dispatcher*> dispatchers_;
};

}  // namespace tabletdb::rpc
