// A lock-free queue of callbacks from any thread to one consumer. It also records whether the consumer
// sleeps, so that only the first producer after that pays for a wake-up.
#pragma once

#include <atomic>
#include <memory>

#include "runtime/executor.h"

namespace tabletdb::real {

class PostQueue {
 public:
  PostQueue() = default;
  PostQueue(const PostQueue&) = delete;
  PostQueue& operator=(const PostQueue&) = delete;
  ~PostQueue();

  // Thread-safe. Returns true if the caller must wake the consumer.
  [[nodiscard]] bool push(Executor::Callback callback);

  // The consumer's methods.
  [[nodiscard]] bool is_empty() const { return newest_.load(std::memory_order_relaxed) == nullptr; }
  // Runs the callbacks that are queued, oldest first. REQUIRES: not between begin_sleep() and end_sleep().
  void run_callbacks();
  // Returns false, and does nothing, if a callback is queued.
  [[nodiscard]] bool begin_sleep();
  void end_sleep();

 private:
  struct Node {
    Executor::Callback callback;
    Node* next = nullptr;
  };

  // Returns the oldest node. The caller owns the list.
  Node* take_nodes();

  Node sleep_marker_;
  // A stack that owns its nodes, or &sleep_marker_. It has its own cache line.
  alignas(64) std::atomic<Node*> newest_ = nullptr;
};

}  // namespace tabletdb::real
