#include "repair/tablet_sync.h"

#include <ranges>

#include "topology/batch_log_table.h"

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
  if (tablet.range != range_ || tablet.replicas != replicas_ || slots != slots_) {
    slots_ = slots;
    range_ = tablet.range;
    replicas_ = tablet.replicas;
    differing_ranges_ = replica::PullProgress().differing_ranges;
    pulls_.clear();
    for (const std::size_t slot : other_slots) {
      pulls_.push_back({slots.front(), slot, make_dirty_range(range_)});
    }
  }
  CO_RETURN_IF_ERROR(co_await run_pulls(context, tablet, stop));
  if (const std::optional<DirtyRanges> differing = std::exchange(differing_ranges_, {})) {
    // Since an earlier comparison, the first voter may have received old data by a catch-up or read repair.
    const std::vector whole_range{make_dirty_range(range_)};
    for (const std::size_t slot : other_slots) {
      // In a shrinking tablet a pull also copies the purge history, which can differ although no row does.
      const bool needs_whole_range = slot != slots.back() || tablet.is_shrinking;
      for (const DirtyRange& range : needs_whole_range ? whole_range : differing->ranges) {
        pulls_.push_back({slot, slots.front(), range});
      }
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
