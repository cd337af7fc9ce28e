#pragma once

#include "runtime/retry.h"
#include "runtime/runtime.h"

namespace tabletdb::server {

// Repeats a step of the start while it fails with a transient error, and logs what it waits for.
template <typename Attempt>
auto retry_transient_errors(Runtime& runtime, std::stop_token stop, Attempt attempt,
                            TimePoint deadline = no_deadline) -> std::invoke_result_t<Attempt&> {
  constexpr std::size_t failures_per_warning = 25;
  Retry retry(runtime.random, {200ms}, std::move(stop), deadline);
  const auto is_retryable = [&](const Error& error) {
    if (is_transient(error.code) && retry.get_failure_count() % failures_per_warning == 0) {
      runtime.logger.warn("waiting for etcd or other nodes: {}", error);
    }
    return is_transient(error.code);
  };
  co_return co_await retry.run(std::ref(attempt), is_retryable);
}

}  // namespace tabletdb::server
