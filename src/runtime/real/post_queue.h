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

  // Thread-safe. Calls `wake_consumer()` if the consumer sleeps.
  template <typename Function>
  void push(Executor::Callback callback, Function wake_consumer) {
    if (push_node(std::move(callback))) {
      wake_consumer();
      finished_wake_up_count_.fetch_add(1, std::memory_order_release);
    }
  }

  // The consumer's methods.
  [[nodiscard]] bool is_empty() const { return newest_.load(std::memory_order_relaxed) == nullptr; }
  // Runs the callbacks that are queued, oldest first. REQUIRES: not between begin_sleep() and end_sleep().
  void run_callbacks();
  // Returns false, and does nothing, if a callback is queued.
  [[nodiscard]] bool begin_sleep();
  void end_sleep();
  // A callback can run before its producer has returned from `wake_consumer()`. The consumer calls this
  // before it destroys anything that the function uses.
  void wait_for_wake_ups() const;

 private:
  struct Node {
    Executor::Callback callback;
    Node* next = nullptr;
  };

  // Returns true if the consumer sleeps.
  bool push_node(Executor::Callback callback);
  // Returns the oldest node. The caller owns the list.
  Node* take_nodes();

  Node sleep_marker_;
  std::uint64_t started_wake_up_count_ = 0;
  std::atomic<std::uint64_t> finished_wake_up_count_ = 0;
  // A stack that owns its nodes, or &sleep_marker_. It has its own cache line.
  alignas(64) std::atomic<Node*> newest_ = nullptr;
};

}  // namespace tabletdb::real
