// The writes that the source of a move has applied since its snapshot and not yet sent. A client write never
// waits for the destination, so the queue is bounded by ending the move. Single shard.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/bytes.h"
#include "runtime/condition.h"

namespace tabletdb::replica {

class ForwardQueue {
 public:
  static constexpr std::size_t batch_bytes = mebibyte;
  static constexpr std::size_t max_bytes = 32 * mebibyte;

  // `on_overflow` is called inside push() for each mutation that is dropped.
  explicit ForwardQueue(std::function<void()> on_overflow) : on_overflow_(std::move(on_overflow)) {}

  // REQUIRES: !is_sealed().
  void push(Bytes mutation);
  // The oldest mutations, until they reach batch_bytes.
  [[nodiscard]] std::vector<Bytes> take_batch();
  // Returns false if `stop` was requested.
  Task<bool> wait_for_full_batch(std::stop_token stop);
  [[nodiscard]] std::size_t get_queued_bytes() const { return queued_bytes_; }

  // Begins the handoff: from this step on, Admission holds the replica's requests.
  void seal() { is_sealed_ = true; }
  [[nodiscard]] bool is_sealed() const { return is_sealed_; }

 private:
  std::function<void()> on_overflow_;
  std::deque<Bytes> mutations_;
  std::size_t queued_bytes_ = 0;
  bool is_sealed_ = false;
  Condition batch_filled_;
};

}  // namespace tabletdb::replica
