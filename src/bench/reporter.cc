#include "bench/reporter.h"

#include <cstdio>

#include <boost/json.hpp>
#include <fmt/chrono.h>

namespace tabletdb::bench {

namespace {

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

double compute_quantile_ms(const LatencyHistogram& latency, double quantile) {
  return to_seconds(latency.compute_quantile(quantile)) * 1000;
}

// A closed pipe is ignored, so that the run still saves its state.
void print_line(const std::string& line) {
  std::fputs((line + "\n").c_str(), stdout);
  std::fflush(stdout);
}

boost::json::object describe_requests(const LatencyHistogram& latency, std::uint64_t failed_count) {
  return {{"count", latency.get_count()},
          {"failed_count", failed_count},
          {"p50_ms", compute_quantile_ms(latency, 0.5)},
          {"p99_ms", compute_quantile_ms(latency, 0.99)},
          {"max_ms", compute_quantile_ms(latency, 1)}};
}

boost::json::object describe_period(std::string_view type, const Statistics& statistics, Duration duration) {
  return {{"type", type},
          {"duration_seconds", to_seconds(duration)},
          {"writes", describe_requests(statistics.write_latency, statistics.failed_write_count)},
          {"reads", describe_requests(statistics.read_latency, statistics.failed_read_count)},
          {"unsent_count", statistics.unsent_count},
          {"retry_count", statistics.retry_count},
          {"returned_row_count", statistics.returned_row_count},
          {"stale_read_count", statistics.stale_read_count},
          {"missing_row_count", statistics.missing_row_count},
          {"invalid_row_count", statistics.invalid_row_count},
          {"speed_sum", statistics.speed_sum},
          {"first_failure", statistics.first_failure},
          {"first_wrong_answer", statistics.first_wrong_answer}};
}

std::string format_requests(std::string_view name, const LatencyHistogram& latency, Duration duration) {
  return fmt::format("{:7.0f} {}/s (p50 {:.2f}, p99 {:.2f}, max {:.2f} ms)",
                     static_cast<double>(latency.get_count()) / to_seconds(duration), name,
                     compute_quantile_ms(latency, 0.5), compute_quantile_ms(latency, 0.99),
                     compute_quantile_ms(latency, 1));
}

std::string format_period(const Statistics& statistics, Duration duration) {
  std::string text = format_requests("writes", statistics.write_latency, duration) + " " +
                     format_requests("reads", statistics.read_latency, duration);
  if (statistics.has_failure()) {
    text += fmt::format("\n  {} writes and {} reads failed: {}", statistics.failed_write_count,
                        statistics.failed_read_count, statistics.first_failure);
  }
  if (statistics.has_wrong_answer()) {
    text += fmt::format("\n  WRONG ANSWER: {}", statistics.first_wrong_answer);
  }
  return text;
}

}  // namespace

void Reporter::print_window(const Statistics& statistics, WallTime end_time, Duration duration) const {
  if (is_json_) {
    boost::json::object window = describe_period("window", statistics, duration);
    window["end_time"] = to_seconds(end_time.time_since_epoch());
    print_line(boost::json::serialize(window));
  } else {
    print_line(fmt::format("{:%T} {}", std::chrono::floor<std::chrono::seconds>(end_time),
                           format_period(statistics, duration)));
  }
}

void Reporter::print_checkpoint(const std::string& path, std::uint64_t acknowledged_row_count) const {
  const boost::json::object checkpoint{
      {"type", "checkpoint"}, {"path", path}, {"acknowledged_row_count", acknowledged_row_count}};
  print_line(is_json_ ? boost::json::serialize(checkpoint)
                      : fmt::format("Saved {} acknowledged rows in {}", acknowledged_row_count, path));
}

void Reporter::print_summary(const Statistics& statistics, Duration duration,
                             std::uint64_t acknowledged_row_count) const {
  if (is_json_) {
    boost::json::object summary = describe_period("summary", statistics, duration);
    summary["acknowledged_row_count"] = acknowledged_row_count;
    print_line(boost::json::serialize(summary));
    return;
  }
  print_line(fmt::format("total    {}", format_period(statistics, duration)));
  print_line(fmt::format(
      "{} writes and {} reads in {:.1f} s. {} rows are acknowledged. Reads returned {} rows: {} invalid, "
      "{} missing.",
      statistics.write_latency.get_count(), statistics.read_latency.get_count(), to_seconds(duration),
      acknowledged_row_count, statistics.returned_row_count, statistics.invalid_row_count,
      statistics.missing_row_count));
}

void Reporter::print_error(const Error& error) const {
  fmt::print(stderr, "error: {}\n", error);
  if (is_json_) {
    print_line(boost::json::serialize(boost::json::object{{"type", "error"}, {"error", error.message}}));
  }
}

}  // namespace tabletdb::bench
