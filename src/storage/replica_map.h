// The replicas of a shard by incarnation and token. Long operations work on a copy. Single shard.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "storage/compaction_group.h"

namespace tabletdb::storage {

class TabletReplica;

class ReplicaMap {
 public:
  // These skip replicas that are being created or removed.
  [[nodiscard]] TabletReplica* find(IncarnationId incarnation, Token token) const;
  [[nodiscard]] std::vector<std::shared_ptr<TabletReplica>> list_open() const;
  // Enters the group that takes writes for the token.
  [[nodiscard]] std::optional<GroupHolder> try_enter_group(IncarnationId incarnation, Token token) const;

  [[nodiscard]] std::vector<std::shared_ptr<TabletReplica>> list_all() const;
  // Fails with `already_exists` if a replica of the same incarnation overlaps it.
  Result<> insert(std::shared_ptr<TabletReplica> replica);
  void erase(const TabletReplica& replica);

 private:
  // By last token.
  std::map<std::pair<IncarnationId, Token>, std::shared_ptr<TabletReplica>> replicas_;
};

}  // namespace tabletdb::storage
