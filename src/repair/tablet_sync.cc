#include "repair/tablet_sync.h"

#include <ranges>

#include "topology/batch_log_table.h"
#include "topology/loss_markers.h"

namespace tabletdb::repair {

std::vector<std::size_t> list_repaired_slots(const topology::Topology& topology,
                                             const topology::TabletRecord& tablet) {
  // A joining replica is last.
  auto slots = std::views::iota(0UZ, tablet.get_counted_slot_count()) | std::ranges::to<std::vector>();
  const topology::TablePointer table =
      tablet.is_repair_required() ? topology.find_table(tablet.table) : nullptr;
  const topology::KeyspaceRecord* keyspace = table ? topology.find_keyspace(table->schema.keyspace) : nullptr;
  if (keyspace == nullptr || slots.size() <= (topology::is_batch_log(table->schema)
                                                  ? topology::compute_batch_log_replication_factor(topology)
                                                  : keyspace->replication_factor)) {
    return slots;
  }
  std::vector<std::size_t> remaining_slots;
  bool is_data_loss_accepted = tablet.is_data_loss_accepted;
  for (const std::size_t slot : slots) {
    const topology::NodeRecord* node = topology.find_node(tablet.replicas[slot].node);
    if (node != nullptr && node->is_removed()) {
      is_data_loss_accepted |= node->is_data_loss_accepted;
    } else {
      remaining_slots.push_back(slot);
    }
  }
  const std::size_t required_count = is_data_loss_accepted ? 1 : tablet.get_required_source_count();
  return remaining_slots.size() >= required_count ? remaining_slots : slots;
}

Task<Result<>> TabletSync::run(const coordinator::RequestContext& context,
                               const topology::TabletRecord& tablet, std::stop_token stop) {
  const std::vector<std::size_t> slots = list_repaired_slots(*context.view.get_snapshot(), tablet);
  const auto other_slots = slots | std::views::drop(1);
  if (tablet.range != range_ || tablet.replicas != replicas_ || slots != slots_ ||
      tablet.is_shrinking != is_shrinking_) {
    slots_ = slots;
    range_ = tablet.range;
    replicas_ = tablet.replicas;
    is_shrinking_ = tablet.is_shrinking;
    differing_ranges_ = replica::ComparisonProgress().differing_ranges;
    pulls_.clear();
    comparison_ = {};
    has_compared_digests_ = false;
  }
  if (!has_compared_digests_) {
    CO_RETURN_IF_ERROR(co_await compare_digests(context, tablet, stop));
    has_compared_digests_ = true;
    for (const std::size_t slot : other_slots) {
      for (const DirtyRange& range : comparison_.differing_ranges.ranges) {
        pulls_.push_back({slots.front(), slot, range});
      }
    }
  }
  CO_RETURN_IF_ERROR(co_await run_pulls(context, tablet, stop));
  if (const std::optional<DirtyRanges> differing = std::exchange(differing_ranges_, {})) {
    // Since an earlier comparison, the first voter may have received old data by a catch-up or read repair.
    for (const std::size_t slot : other_slots) {
      const bool needs_all_ranges = slot != slots.back() || tablet.is_shrinking;
      for (const DirtyRange& range : (needs_all_ranges ? comparison_.differing_ranges : *differing).ranges) {
        pulls_.push_back({slot, slots.front(), range});
      }
    }
  }
  co_return co_await run_pulls(context, tablet, stop);
}

Task<Result<>> TabletSync::compare_digests(const coordinator::RequestContext& context,
                                           const topology::TabletRecord& tablet, std::stop_token stop) {
  // In a shrinking tablet a pull also copies the purge history, which can differ although no row does.
  if (tablet.is_shrinking || slots_.size() < 2) {
    comparison_.differing_ranges.add(make_dirty_range(range_));
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(replica::ComparisonOptions options,
                      replica::create_comparison_options(*context.view.get_snapshot(), tablet, slots_));
  options.scheduling_class = SchedulingClass::catch_up;
  options.stop = std::move(stop);
  // After these repairs, fewer or other copies may stand for the data, so none of them may be damaged.
  options.reads_all_data =
      tablet.is_repair_required() || tablet.repair_time == topology::rolled_back_repair_time;
  const Result<> result =
      co_await replica::compare_replicas(context.runtime, context.rpc, options, comparison_);
  page_count_ += std::exchange(comparison_.page_count, 0);
  co_return result;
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
