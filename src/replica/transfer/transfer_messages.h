// The calls with which the destination of a move or a rebuild pulls data from a voter. After a restart a
// voter knows no snapshot; the destination then opens another, and requests only the bytes that it lacks.
#pragma once

#include <vector>

#include "storage/tablet/tablet_replica.h"
#include "topology/records.h"

namespace tabletdb::replica {

using SnapshotId = std::uint64_t;

inline constexpr Duration transfer_call_timeout = 30s;
inline constexpr Duration open_snapshot_timeout = 5s;
inline constexpr std::uint64_t max_transfer_read_bytes = 256 * kibibyte;
// A voter closes a snapshot for which no call has arrived in this time.
inline constexpr Duration snapshot_idle_timeout = 20s;

enum class TransferKind : std::uint8_t { move, rebuild };

// Memtables stay in the voter's memory until they are read, so only the last snapshot of a transfer has them.
enum class SnapshotScope : std::uint8_t { files, files_and_memtables };

struct SnapshotInfo {
  SnapshotId id = 0;
  std::vector<storage::FileInfo> files;  // The intact ones.
  storage::Damage damage;                // Has files only for a rebuild whose record accepts data loss.
  std::vector<std::string> link_paths;   // The path of each file if the caller is on the same node.
  std::uint64_t fence = 0;
  std::uint32_t disk_used_permille = 0;  // Of the voter's node.
  WallTime history_start_time;
  PurgeHistory purge_history;
  bool is_confirmed = false;     // See UnconfirmedReplicas.
  bool is_short_of_cpu = false;  // See CoreShareMeter.

  static constexpr std::array earlier_field_counts{9, 9, 9, 9};
};

// Pins the voter's data for `tokens`. For a rebuild it first raises its fence to tablet.version, durably.
struct OpenSnapshotRequest {
  static constexpr std::string_view verb = "replica.open_snapshot";
  using Response = SnapshotInfo;

  topology::TabletRecord tablet;
  IncarnationId source;
  IncarnationId destination;  // The snapshot is closed once the record no longer has it.
  storage::TokenInterval tokens;
  TransferKind kind = TransferKind::rebuild;
  SnapshotScope scope = SnapshotScope::files_and_memtables;
};

struct FileExtent {
  Bytes bytes;
  Duration service_time{};  // The part of the round trip that the handler took.
};

// Reads any file that the shard has. Returns fewer bytes, or none, if the stream limit would delay all of
// them beyond half the call's timeout.
struct ReadFileRequest {
  static constexpr std::string_view verb = "replica.read_file";
  using Response = FileExtent;

  FileId file;
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;  // At most max_transfer_read_bytes, and within the file.
  TransferKind kind = TransferKind::move;
};

struct MutationBatch {
  std::vector<storage::PartitionChunk> chunks;
  bool is_last = false;
  Duration service_time{};
  bool has_overwrites = false;  // See PartitionStream::has_overwrites().
};

// Returns the next batch of the memtables, so the snapshot is of no use after a failure.
struct ReadMemtablesRequest {
  static constexpr std::string_view verb = "replica.read_memtables";
  using Response = MutationBatch;

  SnapshotId snapshot = 0;
  std::uint64_t size_bytes = 0;  // The batch ends with the chunk that reaches this size.
};

enum class SnapshotAction : std::uint8_t {
  keep_alive,
  close,
  verify_and_close,  // A file was corrupt when it arrived.
};

struct UpdateSnapshotRequest {
  static constexpr std::string_view verb = "replica.update_snapshot";
  using Response = Acknowledgement;

  SnapshotId snapshot = 0;
  SnapshotAction action = SnapshotAction::keep_alive;
};

}  // namespace tabletdb::replica
