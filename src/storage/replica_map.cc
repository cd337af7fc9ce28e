#include "storage/replica_map.h"

#include <ranges>

#include "storage/tablet_replica.h"

namespace tabletdb::storage {

TabletReplica* ReplicaMap::find(IncarnationId incarnation, Token token) const {
  const auto entry = replicas_.lower_bound({incarnation, token});
  const bool is_match = entry != replicas_.end() && entry->first.first == incarnation &&
                        entry->second->get_descriptor().range.contains(token) && entry->second->is_open();
  return is_match ? entry->second.get() : nullptr;
}

std::optional<GroupHolder> ReplicaMap::try_enter_group(IncarnationId incarnation, Token token) const {
  const TabletReplica* replica = find(incarnation, token);
  return replica != nullptr ? replica->try_enter_write_group(token) : std::nullopt;
}

std::vector<std::shared_ptr<TabletReplica>> ReplicaMap::list_open() const {
  return std::ranges::to<std::vector>(std::views::filter(
      std::views::values(replicas_), [](const auto& replica) { return replica->is_open(); }));
}

std::vector<std::shared_ptr<TabletReplica>> ReplicaMap::list_all() const {
  return std::ranges::to<std::vector>(std::views::values(replicas_));
}

Result<> ReplicaMap::insert(std::shared_ptr<TabletReplica> replica) {
  const IncarnationId incarnation = replica->get_descriptor().incarnation;
  const TabletRange range = replica->get_descriptor().range;
  if (const auto next = replicas_.lower_bound({incarnation, range.get_first_token()});
      next != replicas_.end() && next->first.first == incarnation &&
      next->second->get_descriptor().range.overlaps(range)) {
    return make_error(ErrorCode::already_exists, "tablet {} overlaps tablet {} of the same incarnation {}",
                      range, next->second->get_descriptor().range, incarnation);
  }
  replicas_.emplace(std::pair(incarnation, range.get_last_token()), std::move(replica));
  return {};
}

void ReplicaMap::erase(const TabletReplica& replica) {
  replicas_.erase({replica.get_descriptor().incarnation, replica.get_descriptor().range.get_last_token()});
}

}  // namespace tabletdb::storage
