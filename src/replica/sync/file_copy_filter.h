#pragma once

#include "storage/tablet/tablet_replica.h"

namespace tabletdb::replica {

// Removes those files of an open replica that the catch-up of the replica on a node must not copy.
using FileCopyFilter =
    std::function<void(const storage::TabletReplica&, NodeId, std::vector<storage::FileInfo>&)>;

}  // namespace tabletdb::replica
