// The calls from the destination of a move to its source, besides those of transfer/transfer_messages.h. Each
// names the move by the incarnation of its destination, which changes when either side restarts.
#pragma once

#include "replica/loss_window.h"
#include "replica/transfer/transfer_messages.h"

namespace tabletdb::replica {

// The source aborts a move for which no call has arrived in this time.
inline constexpr Duration move_idle_timeout = 30s;

// Counts the attempts of one destination to follow the source's writes. 0 is none.
using ForwardRound = std::uint64_t;

// Waits until the source has frozen its purges. Then, in one step, it takes a snapshot if `scope` is set, and
// starts to queue its writes anew if `round` is.
struct BeginRoundRequest {
  static constexpr std::string_view verb = "replica.begin_round";
  using Response = SnapshotInfo;

  topology::TabletRecord tablet;
  std::optional<SnapshotScope> scope;
  ForwardRound round = 0;
};

struct ForwardBatch {
  std::vector<Bytes> mutations;  // encode(Partition)
  std::uint64_t fence = 0;
  bool is_major_compaction_pending = false;
  bool is_last = false;  // The handoff has begun, and no later batch has a mutation.
  bool has_backup_pins = false;
  std::optional<LossWindow> loss_window;  // In the last batch of an unconfirmed source.
};

// Takes the oldest queued writes, so the round is of no use after a failure. Calls may be concurrent.
struct ReadForwardsRequest {
  static constexpr std::string_view verb = "replica.read_forwards";
  using Response = ForwardBatch;

  IncarnationId destination;
  ForwardRound round = 0;
};

enum class MoveAction : std::uint8_t {
  keep_alive,
  request_handoff,  // The destination durably has all that the source had when the round began.
  confirm_handoff,  // It also has every batch of the round.
  abort,
};

struct SourceProgress {
  std::uint64_t written_bytes = 0;  // That clients have written to the source during the move.
  std::uint64_t flush_count = 0;    // Of the source, since the move paused its compaction.
};

struct UpdateMoveRequest {
  static constexpr std::string_view verb = "replica.update_move";
  using Response = SourceProgress;

  IncarnationId destination;
  ForwardRound round = 0;
  MoveAction action = MoveAction::keep_alive;
  std::uint64_t total_bytes = 0;
  std::uint64_t received_bytes = 0;
  Error abort_reason;
};

// From the source. Delivers the committed record sooner than the etcd watch does. May be lost.
struct NotifyCommitRequest {
  static constexpr std::string_view verb = "replica.notify_commit";
  using Response = Acknowledgement;

  topology::TabletRecord tablet;
  IncarnationId destination;
  bool is_major_compaction_pending = false;  // Requested at the source after the last forward.
};

}  // namespace tabletdb::replica
