// The receiver's side of the handover of backup pins (pin_sender.h). Single shard.
#pragma once

#include <set>

#include "backup/backup_context.h"
#include "backup/shard_messages.h"

namespace tabletdb::backup {

// A sender whose disk is this full would soon drop its pins, so its copies go before moves.
inline constexpr double min_urgent_copy_used_fraction = 0.92;

class PinReceiver {
 public:
  explicit PinReceiver(BackupContext& context)
      : context_(context), adoption_number_(context.runtime.random()) {}

  Task<Result<AdoptedPins>> adopt_pins(AdoptPinsRequest request, rpc::CallContext call);
  Task<Result<OverlappingFiles>> find_overlaps(FindOverlapsRequest request, rpc::CallContext call);

  // This shard adopts no file from the start of its own offer until the release that follows. Otherwise two
  // shards could each count on the other's pin, and both release theirs. Returns false if the file is already
  // being offered or adopted.
  [[nodiscard]] bool try_lock_file(FileId file) { return locked_files_.insert(file).second; }
  void unlock_file(FileId file) { locked_files_.erase(file); }

  // Not durable: after a restart an adopted pin counts as one of this shard's own captures.
  [[nodiscard]] bool is_adopted(FileId file) const { return adopted_files_.contains(file); }
  [[nodiscard]] std::vector<NodeId> list_earlier_holders(FileId file) const {
    return is_adopted(file) ? adopted_files_.at(file).earlier_holders : std::vector<NodeId>();
  }
  // True shortly after the adoption. An upload whose last chunk the sender has sent is not cancelled.
  [[nodiscard]] bool may_sender_be_uploading(FileId file) const;
  void forget_unpinned_files(const std::vector<storage::DurablePin>& pins);
  [[nodiscard]] std::uint64_t get_adoption_number() const { return adoption_number_; }

 private:
  struct Adoption {
    std::vector<NodeId> earlier_holders;
    TimePoint time;
  };

  Task<Result<>> check_store_access(const AdoptPinsRequest& request, std::stop_token stop);
  // The loss of a node may cost a tablet only one capture, so this removes from `request` the files that
  // overlap another capture on any shard of this node.
  Task<Result<>> remove_overlapping_files(AdoptPinsRequest& request, rpc::CallContext call);
  [[nodiscard]] bool can_copy_files(const AdoptPinsRequest& request) const;
  Task<Result<storage::FilePin>> copy_file(ShardAddress source, storage::FileInfo file, std::stop_token stop);
  Task<std::vector<storage::FilePin>> obtain_files(const AdoptPinsRequest& request, std::stop_token stop);

  BackupContext& context_;
  std::uint64_t adoption_number_;
  std::optional<BackupId> checked_backup_;
  std::set<FileId> locked_files_;
  std::map<FileId, Adoption> adopted_files_;
};

// True if the store has refused the node's credentials or permissions.
[[nodiscard]] bool is_store_access_denied(const Error& error);
// Of the node's disk, from 0 to 1.
[[nodiscard]] double get_used_fraction(const storage::DiskBudget& budget);

}  // namespace tabletdb::backup
