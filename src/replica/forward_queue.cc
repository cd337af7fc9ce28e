#include "replica/forward_queue.h"

namespace tabletdb::replica {

namespace {

std::size_t get_memory_bytes(const Bytes& mutation) { return sizeof(Bytes) + mutation.size(); }

}  // namespace

void ForwardQueue::push(Bytes mutation) {
  if (queued_bytes_ >= max_bytes) {
    on_overflow_();
    return;
  }
  queued_bytes_ += get_memory_bytes(mutation);
  mutations_.push_back(std::move(mutation));
  if (queued_bytes_ >= batch_bytes) {
    batch_filled_.notify_all();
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
  return batch;
}

Task<bool> ForwardQueue::wait_for_full_batch(std::stop_token stop) {
  co_await batch_filled_.wait_until([this] { return queued_bytes_ >= batch_bytes; }, stop);
  co_return !stop.stop_requested();
}

}  // namespace tabletdb::replica
