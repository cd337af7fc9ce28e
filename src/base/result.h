// Operating errors are values. Exceptions from libraries are caught where the library is called.
#pragma once

#include <cstdint>
#include <expected>
#include <string>
#include <utility>

#include <fmt/format.h>

namespace tabletdb {

// The numeric values are part of the wire format: append only.
enum class ErrorCode : std::uint8_t {
  internal,
  cancelled,        // A stop was requested. The work can be redone later.
  closed,           // The target began to close. The caller skips its work or retries with a newer map.
  timeout,          // The outcome is unknown.
  connection_lost,  // The outcome is unknown.
  unavailable,      // Nothing was sent or changed.
  overloaded,       // A bounded queue is full. Nothing was changed.
  disk_full,
  conflict,  // A compare-and-swap lost. Nothing was changed.
  not_found,
  already_exists,
  invalid_argument,
  unsupported,
  corruption,
  io,
};

struct Error {
  ErrorCode code = ErrorCode::internal;
  std::string message;
};

inline const std::string& format_as(const Error& error) { return error.message; }

template <typename T = void>
using Result = std::expected<T, Error>;

template <typename... Arguments>
[[nodiscard]] std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                                Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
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
