#include "clock/skew_survey.h"

#include <ranges>

namespace tabletdb::cluster_time {

namespace {

// A smaller correction is slewed, in at most 90 minutes.
constexpr Offset min_step = 1s;
// The first node's clock has set the time of a new cluster, and the others correct it as they join.
constexpr Offset min_step_without_tables = 5ms;
// This many clocks that still agree with cluster time show that it is the majority that has become wrong, as
// when many nodes join from one faulty image.
constexpr std::size_t veto_count = 2;

}  // namespace

void SkewSurvey::add_report(NodeId node, const SkewReport& report, TimePoint now) {
  entries_.insert_or_assign(node, Entry{report, now});
}

void SkewSurvey::remove_stale_reports(const Membership& membership, Epoch epoch, TimePoint start_time) {
  std::erase_if(entries_, [&](const auto& element) {
    const auto& [node, entry] = element;
    return entry.report.epoch != epoch || entry.receive_time < start_time ||
           !std::ranges::binary_search(membership.nodes, node);
  });
}

bool SkewSurvey::has_majority(const Membership& membership) const {
  return entries_.size() >= get_majority_count(membership.nodes.size());
}

Correction SkewSurvey::compute_correction(const Membership& membership, bool may_step_back) const {
  if (!has_majority(membership)) {
    return {};
  }
  std::vector<OffsetInterval> skews;
  std::size_t agreeing_count = 0;
  for (const Entry& entry : entries_ | std::views::values) {
    skews.push_back({entry.report.skew, entry.report.skew});
    agreeing_count += std::chrono::abs(entry.report.skew) < min_step ? 1 : 0;
  }
  const OffsetInterval majority = compute_majority_interval(std::move(skews), membership.nodes.size());
  const Offset offset = std::clamp(Offset::zero(), majority.lower, majority.upper);
  if (!membership.has_tables) {
    return {offset, std::chrono::abs(offset) >= min_step_without_tables};
  }
  if (std::chrono::abs(offset) >= min_step && agreeing_count >= veto_count) {
    return {};
  }
  // A step back would give new writes lower timestamps than stored ones.
  return {offset, offset >= min_step || (may_step_back && offset <= -min_step)};
}

}  // namespace tabletdb::cluster_time
