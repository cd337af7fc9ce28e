// What operators and the demo's checks learn about a move.
#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "model/ids.h"
#include "model/token.h"

namespace tabletdb::replica {

enum class MoveStage : std::uint8_t { streaming, handoff, cleanup, done, aborted };

// An outgoing move, as its source sees it.
struct MoveReport {
  MoveId id;
  TableId table;
  TabletRange range;
  NodeId destination_node;
  ShardIndex destination_shard = 0;
  MoveStage stage = MoveStage::streaming;
  // The files, and the unflushed data as it is read. A hard-linked file counts as sent.
  std::uint64_t total_bytes = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t forwarded_write_count = 0;
  WallTime start_time;
  WallTime commit_time;
  WallTime end_time;
  Duration handoff_duration{};
  Duration compaction_wait{};  // Time spent waiting for cancelled background work to leave the replica.
  // Work on the moving replica itself that was running when the move began, or began during it.
  bool overlapped_split_compaction = false;
  bool overlapped_major_compaction = false;
  bool overlapped_flush = false;
  bool overlapped_backup_pin = false;
  std::vector<FileId> dropped_files;  // By cleanup.
  std::string abort_reason;
};

}  // namespace tabletdb::replica
