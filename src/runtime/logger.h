// A front for spdlog that keeps its headers out of every translation unit. Thread-safe and copyable.
#pragma once

#include <memory>
#include <string>

#include <fmt/format.h>

#include "runtime/clock.h"

namespace spdlog {
class logger;  // NOLINT(readability-identifier-naming)
}

namespace tabletdb {

enum class LogLevel : std::uint8_t { debug, info, warning, error, off };

class Logger {
 public:
  // Writes to standard error from a background thread, so that a slow pipe cannot block an event loop.
  static Logger create_asynchronous(LogLevel level);
  // Writes to standard error in the calling thread; for the simulator. With a `clock`, which must outlive
  // the logger, lines carry its wall time in place of the system's.
  static Logger create_synchronous(LogLevel level, const Clock* clock = nullptr);

  // Returns a logger with the same sink whose lines carry `name`.
  [[nodiscard]] Logger create_child(std::string name) const;

  template <typename... Arguments>
  void debug(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    write(LogLevel::debug, format.get(), fmt::make_format_args(arguments...));
  }
  template <typename... Arguments>
  void info(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    write(LogLevel::info, format.get(), fmt::make_format_args(arguments...));
  }
  template <typename... Arguments>
  void warn(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    write(LogLevel::warning, format.get(), fmt::make_format_args(arguments...));
  }
  template <typename... Arguments>
  void error(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    write(LogLevel::error, format.get(), fmt::make_format_args(arguments...));
  }

 private:
  Logger(std::shared_ptr<void> thread_pool, std::shared_ptr<spdlog::logger> logger, LogLevel level);
  void write(LogLevel level, fmt::string_view format, fmt::format_args arguments) const;

  std::shared_ptr<void> thread_pool_;
  std::shared_ptr<spdlog::logger> logger_;
  const Clock* clock_ = nullptr;
};

}  // namespace tabletdb
