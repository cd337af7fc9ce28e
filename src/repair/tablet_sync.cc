#include "repair/tablet_sync.h"

#include <ranges>

namespace tabletdb::repair {

Task<Result<>> TabletSync::run(const coordinator::RequestContext& context,
                               const topology::TabletRecord& tablet, std::stop_token stop) {
  // A joining replica is last.
  const auto other_slots = std::views::iota(1UZ, tablet.get_counted_slot_count());
  if (tablet.range != range_ || tablet.replicas != replicas_) {
    range_ = tablet.range;
    replicas_ = tablet.replicas;
    differing_ranges_ = replica::PullProgress().differing_ranges;
    pulls_.clear();
    for (const std::size_t slot : other_slots) {
      pulls_.push_back({0, slot, make_dirty_range(range_)});
    }
  }
  CO_RETURN_IF_ERROR(co_await run_pulls(context, tablet, stop));
  if (const std::optional<DirtyRanges> differing = std::exchange(differing_ranges_, {})) {
    for (const auto& [slot, range] : std::views::cartesian_product(other_slots, differing->ranges)) {
      pulls_.push_back({slot, 0, range});
    }
  }
  co_return co_await run_pulls(context, tablet, stop);
}

Task<Result<>> TabletSync::run_pulls(const coordinator::RequestContext& context,
                                     const topology::TabletRecord& tablet, std::stop_token stop) {
  while (!pulls_.empty()) {
    Pull& pull = pulls_.front();
    const PullPageRequest request{tablet, pull.destination_slot, pull.source_slot, pull.range,
                                  pull.resume_after};
    CO_ASSIGN_OR_RETURN(const replica::PullProgress progress,
                        co_await request_page_pull(context, request, stop));
    ++page_count_;
    partition_count_ += progress.partition_count;
    if (differing_ranges_) {
      differing_ranges_->add(progress.differing_ranges);
    }
    pull.resume_after = progress.position;
    if (progress.has_finished(pull.range)) {
      pulls_.pop_front();
    }
  }
  co_return {};
}

}  // namespace tabletdb::repair
