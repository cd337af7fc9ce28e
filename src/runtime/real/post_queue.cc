#include "runtime/real/post_queue.h"

#include <thread>
#include <utility>

namespace tabletdb::real {

PostQueue::~PostQueue() {
  for (Node* next = take_nodes(); next != nullptr;) {
    const std::unique_ptr<Node> node(std::exchange(next, next->next));
  }
}

bool PostQueue::push_node(Executor::Callback callback) {
  Node* node = std::make_unique<Node>(std::move(callback)).release();
  Node* previous = newest_.load(std::memory_order_relaxed);
  do {
    node->next = previous == &sleep_marker_ ? nullptr : previous;
  } while (
      !newest_.compare_exchange_weak(previous, node, std::memory_order_release, std::memory_order_relaxed));
  return previous == &sleep_marker_;
}

void PostQueue::run_callbacks() {
  if (is_empty()) {
    return;
  }
  for (Node* next = take_nodes(); next != nullptr;) {
    const std::unique_ptr<Node> node(std::exchange(next, next->next));
    node->callback();
  }
}

bool PostQueue::begin_sleep() {
  Node* expected = nullptr;
  return newest_.compare_exchange_strong(expected, &sleep_marker_, std::memory_order_relaxed);
}

void PostQueue::end_sleep() {
  Node* expected = &sleep_marker_;
  if (!newest_.compare_exchange_strong(expected, nullptr, std::memory_order_relaxed)) {
    ++started_wake_up_count_;
  }
}

void PostQueue::wait_for_wake_ups() const {
  while (finished_wake_up_count_.load(std::memory_order_acquire) != started_wake_up_count_) {
    std::this_thread::yield();
  }
}

PostQueue::Node* PostQueue::take_nodes() {
  Node* oldest = nullptr;
  for (Node* node = newest_.exchange(nullptr, std::memory_order_acquire); node != nullptr;) {
    Node* older = std::exchange(node->next, oldest);
    oldest = std::exchange(node, older);
  }
  return oldest;
}

}  // namespace tabletdb::real
