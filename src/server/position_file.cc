#include "server/position_file.h"

#include <xxhash.h>

#include "server/node_identity.h"
#include "server/position_tracker.h"

namespace tabletdb::server {

namespace {

constexpr Duration position_save_interval = 250ms;
constexpr Duration idle_probe_interval = 2s;
constexpr Duration disk_stall_timeout = 10s;
// Divides a sector, so a torn write leaves each entry either old or new.
constexpr std::size_t position_entry_bytes = 64;

struct PositionEntry {
  DurablePosition position;
  std::uint64_t boot_count = 0;
  bool is_stopped = false;
};

// These follow the entries of the node's own shards.
struct PeerEntry {
  NodeId node;
  topology::BootId boot_id;
  ShardIndex shard_index = 0;
  DurablePosition position;
};
constexpr std::size_t peer_entry_seed = std::numeric_limits<std::size_t>::max();

std::string get_position_path(const std::string& data_directory) { return data_directory + "/positions"; }

Bytes encode_position_entry(BytesView payload, NodeId node, std::size_t seed) {
  const Bytes input = encode(node).append(payload);
  Bytes entry;
  ByteWriter writer(entry);
  writer.write_length_prefixed(payload);
  writer.write_little_endian(XXH3_64bits_withSeed(input.data(), input.size(), seed));
  entry.resize(position_entry_bytes);
  return entry;
}

}  // namespace

Task<Result<SavedPositions>> load_positions(FileSystem& file_system, std::string data_directory,
                                            NodeId node) {
  Result<Bytes> result = co_await read_whole_file(file_system, get_position_path(data_directory));
  SavedPositions saved;
  if (!result && result.error().code == ErrorCode::not_found) {
    co_return saved;
  }
  CO_ASSIGN_OR_RETURN(const Bytes contents, std::move(result));
  for (std::size_t index = 0; index < contents.size() / position_entry_bytes; ++index) {
    const BytesView bytes = BytesView(contents).substr(index * position_entry_bytes, position_entry_bytes);
    const BytesView payload = ByteReader(bytes).read_length_prefixed();
    if (const auto peer = decode_stored<PeerEntry>(payload);
        peer && bytes == encode_position_entry(payload, node, peer_entry_seed)) {
      messages::BootReport& report = saved.peer_reports.try_emplace(peer->node, peer->boot_id).first->second;
      // A torn write can leave entries of two processes.
      if (report.boot_id == peer->boot_id) {
        advance_position(report.positions, peer->shard_index, peer->position);
      }
    }
    const auto entry = decode_stored<PositionEntry>(payload);
    if (entry && bytes == encode_position_entry(payload, node, index)) {
      advance_position(saved.positions, index, entry->position);
      if (entry->boot_count > saved.boot_count) {
        saved.boot_count = entry->boot_count;
        saved.is_stopped = entry->is_stopped;
      }
    }
  }
  co_return saved;
}

PositionFile::PositionFile(const ShardList& shards, std::string data_directory, NodeId node,
                           std::uint64_t boot_count, const BootWitness& witness)
    : shards_(shards),
      runtime_(shards.front()->runtime),
      data_directory_(std::move(data_directory)),
      node_(node),
      witness_(witness),
      state_{.boot_count = boot_count},
      file_(runtime_, get_position_path(data_directory_)),
      tasks_(runtime_.executor) {}

void PositionFile::raise_charge(std::uint64_t file_bytes) {
  if (file_bytes > charged_bytes_) {
    charged_bytes_ = storage::round_up_to_blocks(file_bytes);
    file_.update_charge(shards_.front()->storage->get_budget(), charged_bytes_);
  }
}

Task<> PositionFile::start() {
  raise_charge(shards_.size() * position_entry_bytes);
  co_await save_positions();
  tasks_.spawn(save_periodically());
}

Task<> PositionFile::close() {
  co_await tasks_.close();
  state_.is_stopped = true;
  co_await save_positions();
}

Task<> PositionFile::save_periodically() {
  TimePoint probe_time = runtime_.executor.get_deadline(idle_probe_interval);
  while (co_await sleep_for(position_save_interval, tasks_.get_stop_token())) {
    const PositionList positions = co_await get_local_positions(shards_);
    if (positions != state_.positions || witness_.get_reports() != state_.peer_reports ||
        runtime_.executor.get_time() >= probe_time) {
      co_await save_positions();
      probe_time = runtime_.executor.get_deadline(idle_probe_interval);
    }
  }
}

Task<> PositionFile::save_positions() {
  state_.positions = co_await get_local_positions(shards_);
  state_.peer_reports = witness_.get_reports();
  storage::DiskHealth& health = shards_.front()->storage->get_disk_health();
  TaskGroup watchdog(runtime_.executor);
  watchdog.spawn([&]() -> Task<> {
    while (co_await sleep_for(disk_stall_timeout, watchdog.get_stop_token())) {
      health.record_error({ErrorCode::io, fmt::format("a write to {} takes more than {} s", data_directory_,
                                                      disk_stall_timeout / 1s)});
    }
  });
  const Result<> result = co_await write_entries();
  co_await watchdog.close();
  if (!result) {
    if (result.error().code == ErrorCode::io && health.get_failure().empty()) {
      runtime_.logger.error("the disk is failing: {}", result.error());
    }
    health.record_error(result.error());
  }
}

Task<Result<>> PositionFile::write_entries() {
  Bytes contents;
  for (const auto& [index, position] : std::views::enumerate(state_.positions)) {
    contents += encode_position_entry(
        encode_stored(PositionEntry{position, state_.boot_count, state_.is_stopped}), node_, index);
  }
  for (const auto& [peer, report] : state_.peer_reports) {
    for (const auto& [index, position] : std::views::enumerate(report.positions)) {
      const PeerEntry entry{peer, report.boot_id, static_cast<ShardIndex>(index), position};
      contents += encode_position_entry(encode_stored(entry), node_, peer_entry_seed);
    }
  }
  raise_charge(contents.size());
  co_return co_await file_.write_by_path(0, contents);
}

}  // namespace tabletdb::server
