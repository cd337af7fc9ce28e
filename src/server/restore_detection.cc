#include "server/restore_detection.h"

#include "topology/etcd/etcd_store.h"
#include "topology/metadata_keys.h"

namespace tabletdb::server {

std::string format_raft_offset_key() {
  return topology::format_key(topology::recovery_prefix, "raft_offset");
}

Task<Result<bool>> detect_restore(topology::MetadataStore& store, const topology::Listing& recovery_keys,
                                  std::stop_token stop) {
  const topology::KeyValue entry = topology::find_entry(recovery_keys.entries, format_raft_offset_key());
  if (!entry.value) {
    std::ignore = co_await store_raft_offset(store, stop);  // The next start of any node tries again.
    co_return false;
  }
  CO_ASSIGN_OR_RETURN(const auto stored_offset, topology::decode_entry<std::int64_t>(entry));
  const Result<topology::RaftOffsetBounds> offset = co_await topology::read_raft_offset(store, stop);
  if (!offset && offset.error().code != ErrorCode::invalid_argument) {
    co_return std::unexpected(offset.error());
  }
  const bool is_restored = offset && offset->upper < stored_offset;
  co_return is_restored;
}

Task<Result<>> store_raft_offset(topology::MetadataStore& store, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const topology::RaftOffsetBounds offset,
                      co_await topology::read_raft_offset(store, stop));
  topology::Transaction transaction{
      .changes = {topology::encode_entry(format_raft_offset_key(), offset.lower)}};
  CO_RETURN_IF_ERROR(co_await store.commit(std::move(transaction), stop));
  co_return {};
}

}  // namespace tabletdb::server
