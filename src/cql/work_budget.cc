#include "cql/work_budget.h"

#include "cql/cql_error.h"
#include "cql/values/number.h"

namespace tabletdb::cql {

namespace {

// Either of these exhausts a budget.
constexpr std::uint64_t max_arithmetic_step_count = 100;  // On max_decimal_digit_count digits.
constexpr std::uint64_t max_evaluated_bytes = gibibyte;

constexpr std::uint64_t max_work =
    max_arithmetic_step_count * max_decimal_digit_count * max_decimal_digit_count;

}  // namespace

void WorkBudget::charge_digits(std::uint64_t digit_count) { charge_work(digit_count * digit_count); }

void WorkBudget::charge_bytes(std::uint64_t byte_count) {
  charge_work(byte_count * (max_work / max_evaluated_bytes));
}

void WorkBudget::charge_work(std::uint64_t work) {
  if (thread_budget == nullptr) {
    return;
  }
  thread_budget->used_work_ += work;
  if (thread_budget->used_work_ > max_work) {
    throw_invalid(
        "The evaluation of one row or write exceeds the work limit: {} arithmetic steps on {} digits, or {} "
        "bytes of intermediate values",
        max_arithmetic_step_count, max_decimal_digit_count, max_evaluated_bytes);
  }
}

}  // namespace tabletdb::cql
