#include "topology/loss_markers.h"

namespace tabletdb::topology {

namespace {

constexpr std::size_t max_accepted_loss_count = 16;

// Version 0 precedes every replica, so such an entry says nothing about orphans.
bool is_rollback_marker(const AcceptedLoss& loss) { return loss.version == 0; }

}  // namespace

void add_accepted_loss(TabletRecord& tablet, AcceptedLoss loss) {
  const auto implies = [](const AcceptedLoss& newer, const AcceptedLoss& older) {
    return newer.range.contains(older.range) && newer.version >= older.version &&
           newer.rolled_back_node == older.rolled_back_node &&
           is_rollback_marker(newer) == is_rollback_marker(older);
  };
  std::vector<AcceptedLoss>& losses = tablet.accepted_losses;
  if (!loss.range.overlaps(tablet.range) ||
      std::ranges::any_of(losses, [&](const AcceptedLoss& other) { return implies(other, loss); })) {
    return;
  }
  std::erase_if(losses, std::bind_front(implies, loss));
  losses.push_back(loss);
  if (losses.size() > max_accepted_loss_count) {
    const RecordVersion version = std::ranges::max(losses, {}, &AcceptedLoss::version).version;
    if (std::erase_if(losses, std::not_fn(is_rollback_marker)) > 0) {
      losses.push_back({.range = tablet.range, .version = version});
    }
  }
}

void inherit_losses(TabletRecord& tablet, const TabletRecord& predecessor) {
  for (const AcceptedLoss& loss : predecessor.accepted_losses) {
    add_accepted_loss(tablet, loss);
  }
  for (const IncarnationId incarnation : predecessor.diverged_incarnations) {
    if (!std::ranges::contains(tablet.diverged_incarnations, incarnation)) {
      tablet.diverged_incarnations.push_back(incarnation);
    }
  }
}

void add_rollback_marker(TabletRecord& tablet, NodeId node) {
  add_accepted_loss(tablet, {.rolled_back_node = node});
}

void move_rollback_marker(TabletRecord& tablet, NodeId source, NodeId destination) {
  for (AcceptedLoss& loss : tablet.accepted_losses) {
    if (is_rollback_marker(loss) && loss.rolled_back_node == source) {
      loss.rolled_back_node = destination;
    }
  }
}

void clear_rollback_markers(TabletRecord& tablet) {
  std::erase_if(tablet.accepted_losses, is_rollback_marker);
}

bool is_rolled_back(const TabletRecord& tablet, NodeId node) {
  return std::ranges::contains(tablet.accepted_losses, AcceptedLoss{.rolled_back_node = node});
}

RecordVersion get_fence_bound(const TabletRecord& tablet, TabletRange range) {
  RecordVersion version = 0;
  for (const FenceBound& bound : tablet.fence_bounds) {
    version = bound.range.overlaps(range) ? std::max(version, bound.version) : version;
  }
  return version;
}

void require_full_repair(TabletRecord& tablet) {
  tablet.repaired_version = 0;
  tablet.fence_bounds.clear();
  tablet.repair_time = rolled_back_repair_time;
  // With an even count, a required repair would keep a damaged replica from being rebuilt.
  if (tablet.get_counted_slot_count() % 2 == 1) {
    tablet.required_repair_version = tablet.version + 1;
  }
}

}  // namespace tabletdb::topology
