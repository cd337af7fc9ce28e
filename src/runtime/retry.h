// Exponential backoff with jitter, so that callers which failed together do not retry together. Single shard.
#pragma once

#include <limits>

#include "runtime/condition.h"
#include "runtime/random.h"

namespace tabletdb {

// REQUIRES: 0 < min_delay <= max_delay.
struct RetryPolicy {
  Duration min_delay;
  Duration max_delay = min_delay;
  std::size_t max_attempt_count = std::numeric_limits<std::size_t>::max();

  // min_delay after the first failure, and then twice the last, up to max_delay.
  [[nodiscard]] Duration get_mean_delay(std::size_t earlier_failure_count) const;
  // Uniform between 0.5 and 1.5 times the mean. For a caller that keeps only a count of failures.
  [[nodiscard]] Duration draw_delay(std::size_t earlier_failure_count, Random& random) const;
};

// The errors of the attempts of one operation.
class AttemptErrors {
 public:
  void add_error(Error error);
  // The last error. Its outcome is unknown if that of any attempt is. If it only says that the time ran out,
  // the message also has the cause of an earlier attempt. REQUIRES: add_error() was called.
  [[nodiscard]] Error combine_errors() const;

 private:
  Error last_error_ = mark_not_applied({});
  std::string earlier_cause_;
};

// The attempts of one operation.
class Retry {
 public:
  Retry(Random& random, RetryPolicy policy, std::stop_token stop = {}, TimePoint deadline = no_deadline)
      : random_(random), policy_(policy), stop_(std::move(stop)), deadline_(deadline) {}

  // Counts a failure and sleeps, at most until the deadline. Returns false if no attempt may follow: the
  // deadline had passed, the attempts are used up, or a stop was requested.
  Task<bool> wait();
  // Counts a failure, for a caller that waits in another way.
  [[nodiscard]] Duration take_delay() { return policy_.draw_delay(failure_count_++, random_); }
  // Call after progress.
  void reset() { failure_count_ = 0; }
  [[nodiscard]] std::size_t get_failure_count() const { return failure_count_; }

  // Awaits `attempt()` until it succeeds, `is_retryable(error)` is false, or wait() is. Fails as
  // AttemptErrors::combine_errors() describes, and with `cancelled` if a stop has ended the attempts.
  template <typename Attempt, typename Predicate>
  std::invoke_result_t<Attempt&> run(Attempt attempt, Predicate is_retryable) {
    AttemptErrors errors;
    while (true) {
      auto result = co_await attempt();
      if (result) {
        co_return result;
      }
      const bool may_retry = is_retryable(result.error());
      errors.add_error(std::move(result).error());
      if (!may_retry) {
        break;
      }
      if (const bool has_next_attempt = co_await wait(); !has_next_attempt) {
        if (Result<> running = check_stop(stop_); !running) {
          errors.add_error(mark_not_applied(std::move(running).error()));
        }
        break;
      }
    }
    co_return std::unexpected(errors.combine_errors());
  }
  // Retries transient errors, whatever their outcome. REQUIRES: `attempt` is idempotent.
  template <typename Attempt>
  std::invoke_result_t<Attempt&> run(Attempt attempt) {
    return run(std::move(attempt), [](const Error& error) { return is_transient(error.code); });
  }

 private:
  Random& random_;
  RetryPolicy policy_;
  std::stop_token stop_;
  TimePoint deadline_;
  std::size_t failure_count_ = 0;
};

// A predicate for Retry::run().
inline constexpr auto is_any_error = [](const Error& /*error*/) { return true; };

}  // namespace tabletdb
