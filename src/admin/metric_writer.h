// The Prometheus text format.
#pragma once

#include <string>

#include <fmt/format.h>

#include "base/latency_histogram.h"

namespace tabletdb::admin {

inline std::string format_label(std::string_view name, std::string_view value) {
  std::string label = fmt::format("{}=\"", name);
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') {
      label += '\\';
    }
    label += character == '\n' ? 'n' : character;
  }
  return label + '"';
}

inline double to_seconds(std::chrono::duration<double> duration) { return duration.count(); }

// Gives every sample the label `node`.
class MetricWriter {
 public:
  explicit MetricWriter(std::string_view node_name) : node_label_(format_label("node", node_name)) {}

  void start_family(std::string_view name, std::string_view type, std::string_view help) {
    family_ = fmt::format("tabletdb_{}", name);
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", family_, help, type);
  }
  void add_sample(auto value, std::string_view labels = "", std::string_view suffix = "") {
    text_ += fmt::format("{}{}{{{}{}{}}} {}\n", family_, suffix, node_label_, labels.empty() ? "" : ",",
                         labels, +value);
  }
  void add_metric(std::string_view name, auto value, std::string_view help) {
    start_family(name, name.ends_with("_total") ? "counter" : "gauge", help);
    add_sample(value);
  }
  void add_histogram(const LatencyHistogram& histogram, std::string_view label) {
    std::uint64_t count = 0;
    for (std::size_t index = 0; index + 1 < histogram.counts.size(); ++index) {
      count += histogram.counts[index];
      const double bound = to_seconds(LatencyHistogram::get_upper_bound(index));
      add_sample(count, fmt::format(R"({},le="{}")", label, bound), "_bucket");
    }
    count += histogram.counts.back();
    add_sample(count, fmt::format(R"({},le="+Inf")", label), "_bucket");
    add_sample(to_seconds(histogram.total_duration), label, "_sum");
    add_sample(count, label, "_count");
  }
  std::string take_text() { return std::move(text_); }

 private:
  std::string node_label_;
  std::string family_;
  std::string text_;
};

}  // namespace tabletdb::admin
