#include "replica/move/forward_queue.h"

namespace tabletdb::replica {

namespace {

// The bursts of a destination that keeps up stay below it.
constexpr std::size_t drain_headroom_bytes = 4 * ForwardQueue::batch_bytes;

std::size_t get_memory_bytes(const Bytes& mutation) { return sizeof(Bytes) + mutation.size(); }

}  // namespace

void ForwardQueue::set_state(State state) {
  state_ = state;
  if (state == State::idle || state == State::queueing) {
    mutations_.clear();
    queued_bytes_ = 0;
  }
  limit_bytes_ = state == State::draining ? queued_bytes_ + drain_headroom_bytes : max_bytes;
  changed_.notify_all();
}

void ForwardQueue::push(BytesView mutation) {
  pushed_bytes_ += mutation.size();
  if (state_ != State::idle) {
    queued_bytes_ += get_memory_bytes(mutations_.emplace_back(mutation));
    if (has_batch()) {
      changed_.notify_one();
    }
  }
}

std::vector<Bytes> ForwardQueue::take_batch() {
  std::vector<Bytes> batch;
  std::size_t taken_bytes = 0;
  for (; !mutations_.empty() && taken_bytes < batch_bytes; mutations_.pop_front()) {
    taken_bytes += get_memory_bytes(mutations_.front());
    batch.push_back(std::move(mutations_.front()));
  }
  queued_bytes_ -= taken_bytes;
  if (state_ == State::draining) {
    limit_bytes_ -= std::min(taken_bytes / 2, limit_bytes_ - 1);
  }
  return batch;
}

bool ForwardQueue::has_batch() const {
  return state_ == State::idle || state_ == State::sealed ||
         queued_bytes_ >= (state_ == State::draining ? 1 : min_batch_bytes);
}

Task<> ForwardQueue::wait_for_batch(std::stop_token stop, TimePoint deadline) {
  co_await changed_.wait_until([this] { return has_batch(); }, stop, deadline);
}

}  // namespace tabletdb::replica
