// The newest skew that each node has reported, and the correction of cluster time that follows from them.
#pragma once

#include <map>

#include "clock/time_messages.h"
#include "model/ids.h"

namespace tabletdb::cluster_time {

struct Membership {
  std::vector<NodeId> nodes;  // Those that are not removed, and the local one. Sorted.
  bool is_known = false;      // False until the topology has the local node.
  bool has_tables = false;    // Otherwise nothing depends on cluster time yet.
};

struct Correction {
  Offset offset{};
  bool is_step = false;  // Otherwise it is to be slewed.
};

class SkewSurvey {
 public:
  void add_report(NodeId node, const SkewReport& report, TimePoint now);
  // Keeps only the members' reports that are of `epoch` and arrived at or after `start_time`.
  void remove_stale_reports(const Membership& membership, Epoch epoch, TimePoint start_time);

  [[nodiscard]] bool has_majority(const Membership& membership) const;
  // Moves cluster time only toward, and never past, the wall clocks of a majority of all nodes.
  [[nodiscard]] Correction compute_correction(const Membership& membership, bool may_step_back) const;

 private:
  struct Entry {
    SkewReport report;
    TimePoint receive_time;
  };

  std::map<NodeId, Entry> entries_;
};

}  // namespace tabletdb::cluster_time
