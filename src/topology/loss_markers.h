// Lasting evidence in etcd that the replicas of a tablet may lack acknowledged writes.
#pragma once

#include "topology/metadata_keys.h"

namespace tabletdb::topology {

// By table and range, the last TabletRecord with which a loss of data was accepted.
// For an accepted rollback, the key ends in the node's id.
inline constexpr std::string_view accepted_loss_prefix = "tabletdb/losses/tablets/";

// The repair_time of a tablet from an accepted rollback until its next repair, which it makes overdue.
inline constexpr WallSeconds rolled_back_repair_time{1s};

[[nodiscard]] inline KeyValue encode_accepted_loss(const TabletRecord& tablet) {
  return encode_entry(fmt::format("{}/{}", format_key(accepted_loss_prefix, tablet.table), tablet.range),
                      tablet);
}

}  // namespace tabletdb::topology
