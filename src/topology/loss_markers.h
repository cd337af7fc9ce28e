// Lasting evidence in etcd that the replicas of a tablet may lack acknowledged writes.
#pragma once

#include "topology/metadata_keys.h"

namespace tabletdb::topology {

// An empty value for each node that has accepted a rollback.
inline constexpr std::string_view rolled_back_node_prefix = "tabletdb/losses/nodes/";
// By table and range, the last TabletRecord with which a loss of data was accepted.
inline constexpr std::string_view accepted_loss_prefix = "tabletdb/losses/tablets/";

[[nodiscard]] inline KeyValue encode_accepted_loss(const TabletRecord& tablet) {
  return encode_entry(fmt::format("{}/{}", format_key(accepted_loss_prefix, tablet.table), tablet.range),
                      tablet);
}

}  // namespace tabletdb::topology
