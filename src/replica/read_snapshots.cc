#include "replica/read_snapshots.h"

#include <set>

namespace tabletdb::replica {

namespace {

// A coordinator releases its snapshots unless it fails. Slow selectors can take long between two rounds.
constexpr Duration read_snapshot_idle_timeout = 60s;
constexpr Duration read_snapshot_check_interval = 100ms;
constexpr std::uint64_t read_snapshot_memory_divisor = 16;

}  // namespace

ReadSnapshots::ReadSnapshots(ReplicaContext shard) : shard_(shard) {
  shard.register_handler(this, &ReadSnapshots::handle_release);
}

Result<ReadSnapshots::SnapshotPointer> ReadSnapshots::find_or_open(
    std::optional<messages::ReadSnapshotReference> reference, const ReadCommand& command,
    const ReplicaPointer& replica) {
  if (!reference) {
    return nullptr;
  }
  const auto [id, is_new] = *reference;
  if (!command.partition_key) {
    return make_error(ErrorCode::invalid_argument, "the read of snapshot {} has no partition_key", id);
  }
  const PartitionKey key{command.first_token, *command.partition_key};
  if (is_new) {
    ASSIGN_OR_RETURN(storage::ReadSnapshot snapshot, replica->take_read_snapshot(key));
    TaskGroup& tasks = shard_.storage.get_tasks();
    is_expiry_running_ = is_expiry_running_ ||
                         tasks.spawn(expire_snapshots(tasks.get_stop_token()), SchedulingClass::foreground);
    entries_.emplace_back(id, replica->get_descriptor().incarnation,
                          std::make_shared<storage::ReadSnapshot>(std::move(snapshot)));
  }
  const auto entry = std::ranges::find(entries_, id, &Entry::id);
  if (entry == entries_.end() || shard_.storage.find_replica(entry->incarnation, key.token) != replica ||
      entry->snapshot->key != key) {
    return make_error(ErrorCode::not_found,
                      "a replica has dropped its snapshot of the partition with token {}, after a restart, "
                      "a change of the tablet, a pause of the read or a memory shortage",
                      key.token);
  }
  entry->last_use_time = shard_.get_time();
  return entry->snapshot;
}

void ReadSnapshots::release(std::uint64_t id) {
  entries_.remove_if([&](const Entry& entry) { return entry.id == id; });
}

Task<Result<Acknowledgement>> ReadSnapshots::handle_release(messages::ReleaseReadSnapshotRequest request,
                                                            rpc::CallContext /*context*/) {
  release(request.id);
  co_return Acknowledgement{};
}

// Older snapshots have priority, and the oldest is exempt, so that a long read is not starved.
void ReadSnapshots::enforce_memory_limit() {
  std::uint64_t free_bytes = shard_.storage.get_memory_limit_bytes() / read_snapshot_memory_divisor;
  std::set<const storage::Memtable*> counted_memtables;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    std::uint64_t byte_count = entry->snapshot->files.size() * sizeof(storage::SourceFile);
    for (const auto& [memtable, snapshot, owner] : entry->snapshot->unflushed_parts) {
      byte_count += storage::Memtable::get_snapshot_bytes(*snapshot);
      if (owner.expired() && !counted_memtables.contains(memtable.get())) {
        byte_count += memtable->get_memory_bytes();
      }
    }
    if (entry != entries_.begin()) {
      if (byte_count > free_bytes) {
        entry = entries_.erase(entry);
        continue;
      }
      free_bytes -= byte_count;
    }
    for (const auto& part : entry->snapshot->unflushed_parts) {
      counted_memtables.insert(part.memtable.get());
    }
    ++entry;
  }
}

Task<> ReadSnapshots::expire_snapshots(std::stop_token stop) {
  while (!stop.stop_requested() && !entries_.empty()) {
    co_await sleep_for(read_snapshot_check_interval, stop);
    entries_.remove_if([&](const Entry& entry) {
      const ReplicaPointer replica =
          shard_.storage.find_replica(entry.incarnation, entry.snapshot->key.token);
      return !replica || !replica->is_open() ||
             shard_.get_time() - entry.last_use_time > read_snapshot_idle_timeout;
    });
    enforce_memory_limit();
  }
  entries_.clear();
  is_expiry_running_ = false;
}

}  // namespace tabletdb::replica
