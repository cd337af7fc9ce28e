// Operating errors are values. Exceptions from libraries are caught where the library is called.
#pragma once

#include <cstdint>
#include <expected>
#include <string>
#include <utility>

#include <fmt/format.h>

namespace tabletdb {

// The cause of a failure. It does not say whether the request took effect; RequestOutcome does.
// The numeric values are part of the wire format: append only.
enum class ErrorCode : std::uint8_t {
  internal,
  cancelled,  // A stop was requested. The work can be redone later.
  closed,     // The target no longer serves. The caller skips its work or retries with a newer map.
  timeout,
  connection_lost,
  unavailable,  // The target, or something that it needs, does not respond now.
  overloaded,   // A bounded queue is full.
  disk_full,
  conflict,  // A compare-and-swap lost.
  not_found,
  already_exists,
  invalid_argument,
  unsupported,
  corruption,
  io,
  aborted,  // The statement or job has ended, so no retry within it can succeed.
};

// True for a failure that a later attempt may not have. Whether the request may be repeated depends on its
// outcome, unless it is idempotent.
[[nodiscard]] constexpr bool is_transient(ErrorCode code) {
  return code == ErrorCode::unavailable || code == ErrorCode::connection_lost || code == ErrorCode::timeout ||
         code == ErrorCode::closed || code == ErrorCode::cancelled || code == ErrorCode::overloaded;
}

// An error keeps the outcome of the request that failed. So a function that makes several requests sets the
// outcome of the whole itself, and a caller relies on `not_applied` only if the function documents it.
enum class RequestOutcome : std::uint8_t {
  unknown,      // The request may have taken effect, in whole or in part, or may still do so.
  not_applied,  // It has had no effect, and never will.
};

struct Error {
  ErrorCode code = ErrorCode::internal;
  std::string message;
  RequestOutcome outcome = RequestOutcome::unknown;

  [[nodiscard]] bool may_be_applied() const { return outcome == RequestOutcome::unknown; }
  // For a function that knows the fate of all its attempts and parts.
  void set_may_be_applied(bool value) {
    outcome = value ? RequestOutcome::unknown : RequestOutcome::not_applied;
  }
};

inline const std::string& format_as(const Error& error) { return error.message; }

template <typename T = void>
using Result = std::expected<T, Error>;

// The outcome is unknown.
template <typename... Arguments>
[[nodiscard]] std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                                Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// For the failure of a step that precedes every effect of the request.
[[nodiscard]] inline Error mark_not_applied(Error error) {
  error.outcome = RequestOutcome::not_applied;
  return error;
}

// An error whose request is not applied.
template <typename... Arguments>
[[nodiscard]] std::unexpected<Error> make_refusal(ErrorCode code, fmt::format_string<Arguments...> format,
                                                  Arguments&&... arguments) {
  return std::unexpected(
      mark_not_applied({code, fmt::format(format, std::forward<Arguments>(arguments)...)}));
}

// Puts "CONTEXT: " before the message, and keeps the code and the outcome.
template <typename... Arguments>
[[nodiscard]] std::unexpected<Error> add_context(Error error, fmt::format_string<Arguments...> format,
                                                 Arguments&&... arguments) {
  error.message = fmt::format(format, std::forward<Arguments>(arguments)...) + ": " + error.message;
  return std::unexpected(std::move(error));
}

}  // namespace tabletdb

// NOLINTBEGIN(bugprone-macro-parentheses): the parameters are keywords and declarations.
#define TABLETDB_CONCATENATE_TOKENS(left, right) left##right
#define TABLETDB_CONCATENATE(left, right) TABLETDB_CONCATENATE_TOKENS(left, right)
#define TABLETDB_PROPAGATE(keyword, ...)                              \
  do {                                                                \
    if (auto propagated_result = (__VA_ARGS__); !propagated_result) { \
      keyword std::unexpected(std::move(propagated_result).error());  \
    }                                                                 \
  } while (false)
#define TABLETDB_ASSIGN(keyword, result, target, ...)   \
  auto result = (__VA_ARGS__);                          \
  if (!result) {                                        \
    keyword std::unexpected(std::move(result).error()); \
  }                                                     \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

// RETURN_IF_ERROR(validate(row));   CO_ASSIGN_OR_RETURN(auto file, co_await file_system.open(...));
#define RETURN_IF_ERROR(...) TABLETDB_PROPAGATE(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) TABLETDB_PROPAGATE(co_return, __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  TABLETDB_ASSIGN(return, TABLETDB_CONCATENATE(result_at_line_, __LINE__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  TABLETDB_ASSIGN(co_return, TABLETDB_CONCATENATE(result_at_line_, __LINE__), target, __VA_ARGS__)
