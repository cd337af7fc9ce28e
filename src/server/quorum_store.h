// Passes every commit of a record through the node's RecordQuorum. One instance belongs to one shard.
#pragma once

#include "server/record_quorum.h"
#include "topology/metadata_guard.h"

namespace tabletdb::server {

// A commit fails with `unavailable` if its check does, and with `timeout` if it is not confirmed afterwards.
// `quorum` runs on `quorum_executor`. REQUIRES: all arguments outlive the result.
[[nodiscard]] std::unique_ptr<topology::MetadataStore> create_quorum_store(topology::MetadataStore& store,
                                                                           topology::MetadataGuard& guard,
                                                                           RecordQuorum& quorum,
                                                                           Executor& quorum_executor);

}  // namespace tabletdb::server
