#include "rpc/pending_call.h"

namespace tabletdb::rpc {

void PendingCall::complete(Result<Bytes> outcome) {
  detach();
  result.emplace(std::move(outcome));
  completed.notify_one();
}

void PendingCall::detach() {
  if (CallQueue* queue = std::exchange(queue_, nullptr)) {
    queue->calls_.erase(queue->calls_.iterator_to(*this));
    queue->request_bytes_ -= request.size();
  }
  if (CallTable* table = std::exchange(table_, nullptr)) {
    table->calls_.erase(id_);
  }
}

void CallQueue::push_call(PendingCall& call) {
  call.queue_ = this;
  calls_.push_back(call);
  request_bytes_ += call.request.size();
}

PendingCall& CallQueue::pop_call() {
  PendingCall& call = calls_.front();
  call.detach();
  return call;
}

void CallQueue::fail_calls(const Error& error) {
  while (!calls_.empty()) {
    calls_.front().complete(std::unexpected(error));
  }
}

CallId CallTable::add_call(PendingCall& call) {
  call.table_ = this;
  call.id_ = next_id_++;
  calls_.emplace(call.id_, &call);
  return call.id_;
}

void CallTable::complete_call(CallId id, Result<Bytes> result) {
  if (const auto found = calls_.find(id); found != calls_.end()) {
    found->second->complete(std::move(result));
  }
}

void CallTable::fail_calls(const Error& error) {
  for (const auto& [id, call] : std::exchange(calls_, {})) {
    call->complete(std::unexpected(error));
  }
}

}  // namespace tabletdb::rpc
