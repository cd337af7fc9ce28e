// Bounds the work of one row or one write, whose evaluation cannot yield. The functions on values charge the
// innermost budget of their thread, if there is one, and throw CqlException once it is exhausted.
#pragma once

#include <cstdint>
#include <utility>

namespace tabletdb::cql {

// REQUIRES: it does not live across a suspension.
class WorkBudget {
 public:
  WorkBudget() : outer_budget_(std::exchange(thread_budget, this)) {}
  WorkBudget(const WorkBudget&) = delete;
  WorkBudget& operator=(const WorkBudget&) = delete;
  ~WorkBudget() { thread_budget = outer_budget_; }

  // For a step whose time is quadratic in `digit_count`.
  static void charge_digits(std::uint64_t digit_count);
  // The same for a binary number of `byte_count` bytes.
  static void charge_number(std::uint64_t byte_count) { charge_digits(byte_count * 12 / 5); }
  // For a step whose time is linear in `byte_count`.
  static void charge_bytes(std::uint64_t byte_count);

 private:
  static void charge_work(std::uint64_t work);

  static inline constinit thread_local WorkBudget* thread_budget = nullptr;

  WorkBudget* outer_budget_;
  std::uint64_t used_work_ = 0;
};

}  // namespace tabletdb::cql
