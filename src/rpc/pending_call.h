// The caller's side of calls that have no result yet. A PendingCall lives in its caller's coroutine frame
// and is in at most one container, which it leaves when the caller stops waiting. Single shard.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "rpc/frame.h"
#include "runtime/condition.h"

namespace tabletdb::rpc {

class CallQueue;
class CallTable;

class PendingCall : public boost::intrusive::list_base_hook<> {
 public:
  PendingCall(ShardIndex target_shard, VerbId verb_id, Bytes payload, TimePoint call_deadline)
      : shard(target_shard), verb(verb_id), request(std::move(payload)), deadline(call_deadline) {}
  ~PendingCall() { detach(); }

  void complete(Result<Bytes> outcome);

  ShardIndex shard;
  VerbId verb;
  Bytes request;  // Unchanged while the call is in a CallQueue.
  TimePoint deadline;
  bool has_late_requests = false;  // Of the caller's BackgroundThrottle.
  Priority priority = Priority::normal;
  std::optional<Result<Bytes>> result;
  Condition completed;

 private:
  friend CallQueue;
  friend CallTable;

  void detach();

  CallQueue* queue_ = nullptr;
  CallTable* table_ = nullptr;
  CallId id_ = 0;
};

// Calls that have not been sent, in FIFO order.
class CallQueue {
 public:
  [[nodiscard]] std::size_t get_call_count() const { return calls_.size(); }
  [[nodiscard]] std::size_t get_request_bytes() const { return request_bytes_; }

  void push_call(PendingCall& call);
  // REQUIRES: get_call_count() > 0.
  PendingCall& pop_call();
  void fail_calls(const Error& error);

 private:
  friend PendingCall;

  boost::intrusive::list<PendingCall> calls_;
  std::size_t request_bytes_ = 0;
};

// Calls that have been sent, by id.
class CallTable {
 public:
  [[nodiscard]] std::size_t get_call_count() const { return calls_.size(); }

  CallId add_call(PendingCall& call);
  // Does nothing if the caller has stopped waiting.
  void complete_call(CallId id, Result<Bytes> result);
  void fail_calls(const Error& error);

 private:
  friend PendingCall;

  boost::unordered_flat_map<CallId, PendingCall*> calls_;
  CallId next_id_ = 0;
};

}  // namespace tabletdb::rpc
