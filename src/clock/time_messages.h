// The one call by which nodes compare their clocks.
#pragma once

#include <optional>
#include <string_view>

#include "clock/offset_interval.h"

namespace tabletdb::cluster_time {

// Grows whenever cluster time is set instead of slewed. Only times of one epoch are compared.
using Epoch = std::int64_t;

// One node's copy of cluster time.
struct NodeTime {
  Epoch epoch = 0;
  Offset offset{};  // From the node's monotonic clock.
};

struct SkewReport {
  Epoch epoch = 0;
  Offset skew{};  // The node's wall time minus its copy of cluster time.
};

struct TimeResponse {
  std::uint64_t run_id = 0;  // Changes with each process, whose monotonic clock can have another origin.
  Offset monotonic_time{};
  Offset wall_offset{};  // From the monotonic clock.
  std::optional<NodeTime> time;
  bool is_established = false;  // The node has followed cluster time for long enough to be a source.
  bool has_majority = false;    // A majority of the nodes calls this one.
  bool is_provisional = false;  // Nodes have just joined a cluster without tables, and may correct its time.
};

struct TimeRequest {
  static constexpr std::string_view verb = "clock.exchange_time";
  using Response = TimeResponse;

  std::optional<SkewReport> report;
};

}  // namespace tabletdb::cluster_time
