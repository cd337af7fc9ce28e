// Hands the backup pins of dropped files over to other shards, so that their space does not wait for the
// store. The destination of a move has the same files, and adopts their pins at no cost. Any other file is
// copied to an emptier node if its upload does not come soon.
//
// A pin is released only after the receiver has made its own durable, so a crash or a lost message leaves two
// pins, each of which ends like any other. The capture does not change: it names files, not their shards.
// models/pin_handover.pml checks the protocol. Single shard.
#pragma once

#include "backup/upload/pin_receiver.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

// A pin on a file that is not live.
struct HeldPin {
  storage::DurablePin pin;
  std::string location;
};

class PinSender {
 public:
  PinSender(BackupContext& context, PinReceiver& receiver)
      : context_(context), receiver_(receiver), tasks_(context.runtime.executor) {}

  // Starts the offers that are due. Call it after each change of the pins, and every second while there are
  // any.
  void offer_pins(const std::vector<HeldPin>& pins);
  // True if the pin's replica has left the shard, and its successor has had the time to adopt the pin,
  // and the space matters.
  [[nodiscard]] bool is_stranded(const storage::DurablePin& pin) const;
  [[nodiscard]] std::vector<StrandedFile> list_stranded_files(BackupId backup) const;
  // For the pins that another shard has taken over or mirrored.
  Task<Result<>> release_pins(BackupId backup, std::vector<FileId> files);
  Task<> close() { return tasks_.close(); }

 private:
  using PinKey = std::pair<BackupId, FileId>;
  struct OfferTimes {
    TimePoint next_offer_time;  // To the replicas of its tablet.
    TimePoint copy_time;
    StrandedFile file;
    TimePoint stranded_time = no_deadline;
  };

  [[nodiscard]] bool is_stranded(const OfferTimes& times) const;
  void offer_to_replicas(const std::vector<HeldPin>& pins);
  void offer_copies(const std::vector<HeldPin>& pins);
  [[nodiscard]] std::vector<ShardKey> select_copy_receivers(FileId file) const;
  Task<> run_copy(AdoptPinsRequest request);
  // Tries the shards in order. Returns the last one that adopted a pin.
  Task<std::optional<ShardKey>> run_offer(AdoptPinsRequest request, std::vector<ShardKey> receivers);
  // Removes the adopted files from `request`.
  Task<Result<>> hand_over_pins(AdoptPinsRequest& request, ShardKey receiver);

  BackupContext& context_;
  PinReceiver& receiver_;
  std::map<PinKey, OfferTimes> offer_times_;
  TimePoint next_copy_time_;
  std::optional<ShardKey> last_copy_receiver_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::backup
