// A sync costs the same for one caller as for many. Callers add to the open batch while the previous batch is
// being written, and share its outcome. Batches are written one at a time, in order. Single shard.
#pragma once

#include <functional>
#include <memory>

#include "runtime/task_group.h"

namespace tabletdb::storage {

template <typename Batch>
class GroupCommitter {
 public:
  using WriteBatch = std::function<Task<Result<>>(Batch&)>;

  // The batch stays open during `wait_for_write`, if that is set.
  GroupCommitter(Executor& executor, WriteBatch write_batch, std::function<Task<>()> wait_for_write = {})
      : write_batch_(std::move(write_batch)), wait_for_write_(std::move(wait_for_write)), writer_(executor) {}

  // REQUIRES: commit() is awaited in the same step.
  [[nodiscard]] Batch& get_open_batch() { return open_round_->batch; }

  // Waits until the open batch has been written.
  Task<Result<>> commit() {
    if (!is_writing_) {
      is_writing_ = writer_.spawn(write_batches());
    }
    if (!is_writing_) {
      open_round_ = std::make_shared<Round>();
      co_return make_error(ErrorCode::closed, "the storage is closed");
    }
    const std::shared_ptr<Round> round = open_round_;
    round->has_waiter = true;
    co_await round->finished.wait();
    co_return round->outcome;
  }

  Task<> close() { return writer_.close(); }

 private:
  struct Round {
    Batch batch;
    bool has_waiter = false;
    Result<> outcome;
    Condition finished;
  };

  Task<> write_batches() {
    while (open_round_->has_waiter) {
      if (wait_for_write_) {
        co_await wait_for_write_();
      }
      const std::shared_ptr<Round> round = std::exchange(open_round_, std::make_shared<Round>());
      round->outcome = co_await write_batch_(round->batch);
      round->finished.notify_all();
    }
    is_writing_ = false;
  }

  WriteBatch write_batch_;
  std::function<Task<>()> wait_for_write_;
  std::shared_ptr<Round> open_round_ = std::make_shared<Round>();
  bool is_writing_ = false;
  TaskGroup writer_;
};

}  // namespace tabletdb::storage
