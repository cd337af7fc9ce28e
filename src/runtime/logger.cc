#include "runtime/logger.h"

#include <utility>

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

namespace tabletdb {

namespace {

constexpr std::size_t max_queued_line_count = 8192;

spdlog::level::level_enum to_spdlog_level(LogLevel level) {
  constexpr std::array levels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                              spdlog::level::err, spdlog::level::off};
  return levels.at(std::to_underlying(level));
}

}  // namespace

Logger::Logger(std::shared_ptr<void> thread_pool, std::shared_ptr<spdlog::logger> logger, LogLevel level)
    : thread_pool_(std::move(thread_pool)), logger_(std::move(logger)) {
  logger_->set_level(to_spdlog_level(level));
}

Logger Logger::create_asynchronous(LogLevel level) {
  auto thread_pool = std::make_shared<spdlog::details::thread_pool>(max_queued_line_count, 1);
  auto logger =
      std::make_shared<spdlog::async_logger>("tabletdb", std::make_shared<spdlog::sinks::stderr_sink_mt>(),
                                             thread_pool, spdlog::async_overflow_policy::overrun_oldest);
  return {thread_pool, logger, level};
}

Logger Logger::create_synchronous(LogLevel level, const Clock* clock) {
  Logger logger(
      nullptr,
      std::make_shared<spdlog::logger>("tabletdb", std::make_shared<spdlog::sinks::stderr_sink_mt>()), level);
  logger.clock_ = clock;
  return logger;
}

Logger Logger::create_child(std::string name) const {
  Logger child = *this;
  child.logger_ = logger_->clone(std::move(name));
  return child;
}

void Logger::write(LogLevel level, fmt::string_view format, fmt::format_args arguments) const {
  if (logger_->should_log(to_spdlog_level(level))) {
    logger_->log(clock_ != nullptr ? clock_->get_wall_time() : spdlog::log_clock::now(), {},
                 to_spdlog_level(level), fmt::vformat(format, arguments));
  }
}

}  // namespace tabletdb
