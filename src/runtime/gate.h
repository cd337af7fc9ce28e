// An object must not be torn down while operations still use it. Each operation holds the object's gate;
// closing refuses new holders and then waits for the existing ones. Single shard.
#pragma once

#include <memory>
#include <optional>

#include "runtime/condition.h"

namespace tabletdb {

class Gate {
  struct Leave {
    void operator()(Gate* gate) const {
      if (--gate->holder_count_ == 0) {
        gate->drained_.notify_all();
      }
    }
  };

 public:
  using Holder = std::unique_ptr<Gate, Leave>;

  Gate() = default;
  Gate(const Gate&) = delete;
  Gate& operator=(const Gate&) = delete;

  // Returns nothing once closing has begun.
  [[nodiscard]] std::optional<Holder> try_enter() {
    if (is_closed_) {
      return std::nullopt;
    }
    ++holder_count_;
    return Holder(this);
  }

  // Refuses new holders from this step on.
  void begin_close() { is_closed_ = true; }

  // begin_close(), then waits until there is no holder. Idempotent.
  Task<> close() {
    begin_close();
    co_await wait_until_drained();
  }

  Task<> wait_until_drained() {
    co_await drained_.wait_until([this] { return holder_count_ == 0; });
  }

  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] std::size_t get_holder_count() const { return holder_count_; }

 private:
  std::size_t holder_count_ = 0;
  bool is_closed_ = false;
  Condition drained_;
};

}  // namespace tabletdb
