// Recognizes an etcd that was restored from a snapshot, without a node that knows the lost changes. etcd
// holds an earlier Raft offset (topology/etcd/etcd_store.h) of its own, and only a restore makes the current
// one lower.
#pragma once

#include "topology/metadata_store.h"

namespace tabletdb::server {

std::string format_raft_offset_key();
// `recovery_keys` is a listing of topology::recovery_prefix. Returns true if etcd was restored.
Task<Result<bool>> detect_restore(topology::MetadataStore& store, const topology::Listing& recovery_keys,
                                  std::stop_token stop);
// After a success, only a later restore is detected.
Task<Result<>> store_raft_offset(topology::MetadataStore& store, std::stop_token stop);

}  // namespace tabletdb::server
