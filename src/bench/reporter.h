// Prints the progress and the result of a run, as text or as one JSON object on each line. Main thread.
#pragma once

#include <string>

#include "base/result.h"
#include "bench/statistics.h"

namespace tabletdb::bench {

class Reporter {
 public:
  explicit Reporter(bool is_json) : is_json_(is_json) {}

  void print_window(const Statistics& statistics, WallTime end_time, Duration duration) const;
  void print_checkpoint(const std::string& path, std::uint64_t acknowledged_row_count) const;
  void print_summary(const Statistics& statistics, Duration duration,
                     std::uint64_t acknowledged_row_count) const;
  void print_error(const Error& error) const;

 private:
  bool is_json_;
};

}  // namespace tabletdb::bench
