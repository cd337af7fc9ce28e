#include "backup/upload/pin_receiver.h"

#include "runtime/stop_scope.h"
#include "storage/files/file_registry.h"
#include "storage/files/file_stream.h"

namespace tabletdb::backup {

namespace {

// A copy goes only to a disk that stays emptier by this fraction, so it is not sent back.
constexpr double min_used_fraction_difference = 0.02;
// These leave room for the incoming moves.
constexpr double max_urgent_receiver_used_fraction = 0.8;
constexpr double max_urgent_receiver_pinned_fraction = 0.15;
constexpr std::size_t file_copy_concurrency = 8;
constexpr Duration store_check_timeout = 200ms;
constexpr Duration sender_upload_timeout = 2s;

// Then the sender offers the file only within the rack of its capture, which has no other.
bool has_one_replica_in_each_rack(const topology::Topology& topology, TableId table, Token token) {
  const topology::TabletPointer tablet = topology.find_tablet(table, token);
  if (!tablet) {
    return false;
  }
  std::set<std::string> racks;
  for (const topology::ReplicaLocation& replica : tablet->replicas) {
    if (const topology::NodeRecord* node = topology.find_node(replica.node)) {
      racks.insert(node->rack);
    }
  }
  return racks.size() == tablet->replicas.size();
}

}  // namespace

bool is_store_access_denied(const Error& error) {
  return error.message.contains("failed: HTTP 400") || error.message.contains("failed: HTTP 401") ||
         error.message.contains("failed: HTTP 403") || error.message.contains("Permission denied");
}

double get_used_fraction(const storage::DiskBudget& budget) {
  return static_cast<double>(budget.get_used_bytes()) / static_cast<double>(budget.get_capacity_bytes());
}

Task<Result<AdoptedPins>> PinReceiver::adopt_pins(AdoptPinsRequest request, rpc::CallContext call) {
  CO_RETURN_IF_ERROR(co_await check_store_access(request, call.stop));
  CO_RETURN_IF_ERROR(co_await remove_overlapping_files(request, call));
  const StopScope scope(context_.runtime.executor, call.stop, call.deadline);
  std::vector<storage::FilePin> files = co_await obtain_files(request, scope.get_token());
  if (files.empty()) {
    co_return AdoptedPins{};
  }
  co_await context_.runtime.sync_points.reach("backup.handover.files_present", scope.get_token());
  CO_RETURN_IF_ERROR(check_stop(scope.get_token()));
  std::erase_if(files, [this](const storage::FilePin& file) { return !try_lock_file(file.get_info().id); });
  // If this is stale, the driver corrects it when it sees the new adoption number.
  context_.spare_files[request.backup].insert_range(request.spare_files);
  ++adoption_number_;  // No ReleaseStrandedPinsRequest may follow the new pins in the manifest.
  const Result<> result =
      co_await context_.storage.get_durable_pins().add_pins(request.backup, request.table, files);
  ++adoption_number_;
  AdoptedPins adopted;
  for (const storage::FilePin& file : std::exchange(files, {})) {
    unlock_file(file.get_info().id);
    adopted.files.push_back(file.get_info().id);
  }
  CO_RETURN_IF_ERROR(result);
  for (const FileId file : adopted.files) {
    adopted_files_[file] = {request.earlier_holders[file], context_.get_time()};
  }
  context_.storage.get_durable_pins().get_change_condition().notify_all();
  co_await context_.runtime.sync_points.reach("backup.handover.adopted", scope.get_token());
  co_return adopted;
}

// The node may have joined after the backup checked the location, and may lack valid credentials or the mount
// of a directory. A store that fails or does not answer does so for the sender too.
Task<Result<>> PinReceiver::check_store_access(const AdoptPinsRequest& request, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto store,
                      context_.stores.open_store(request.location, LocationPresence::optional));
  if (checked_backup_ == request.backup) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await store->check_credentials(stop));
  const StopScope scope(context_.runtime.executor, stop, context_.get_time() + store_check_timeout);
  const auto size_bytes = co_await store->get_object_size(get_probe_key(request.backup), scope.get_token());
  if (!size_bytes && (size_bytes.error().code == ErrorCode::not_found ||
                      (is_store_access_denied(size_bytes.error()) && !request.is_sender_denied))) {
    co_return std::unexpected(size_bytes.error());
  }
  checked_backup_ = request.backup;
  co_return {};
}

Task<Result<>> PinReceiver::remove_overlapping_files(AdoptPinsRequest& request, rpc::CallContext call) {
  const auto topology = context_.get_topology();
  const topology::NodeRecord* node = topology->find_node(context_.rpc.get_local_address().node);
  if (node == nullptr || std::ranges::all_of(request.files, [&](const storage::FileInfo& file) {
        return has_one_replica_in_each_rack(*topology, request.table, file.first_token);
      })) {
    co_return {};
  }
  const FindOverlapsRequest query{request};
  const rpc::CallOptions options{.timeout = call.deadline - context_.get_time(), .stop = call.stop};
  const std::vector<ShardIndex> shards(std::from_range, std::views::iota(ShardIndex(), node->shard_count));
  const auto query_shard = [&](ShardIndex shard) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const auto overlaps, co_await context_.call_shard(node->id, shard, query, options));
    std::erase_if(request.files, [&](const storage::FileInfo& file) {
      return std::ranges::contains(overlaps.files, file.id);
    });
    co_return {};
  };
  co_return co_await for_each_concurrently(shards, shards.size(), query_shard);
}

// The first holder of a pin stands for its capture. If a restart has lost that, this refuses more files.
Task<Result<OverlappingFiles>> PinReceiver::find_overlaps(FindOverlapsRequest request,
                                                          rpc::CallContext /*call*/) {
  const auto get_first_holder = [this](const std::vector<NodeId>& earlier_holders) {
    return earlier_holders.empty() ? context_.rpc.get_local_address().node : earlier_holders.front();
  };
  AdoptPinsRequest& offer = request.offer;
  std::vector<storage::DurablePin> pins = context_.storage.get_durable_pins().list_pins();
  std::erase_if(pins, [&](const storage::DurablePin& pin) {
    return pin.owner != offer.backup || pin.table != offer.table;
  });
  OverlappingFiles overlaps;
  for (const storage::FileInfo& file : offer.files) {
    const NodeId first_holder = get_first_holder(offer.earlier_holders[file.id]);
    if (std::ranges::any_of(pins, [&](const storage::DurablePin& pin) {
          return storage::overlaps(pin.file, file.first_token, file.last_token) &&
                 get_first_holder(list_earlier_holders(pin.file.id)) != first_holder;
        })) {
      overlaps.files.push_back(file.id);
    }
    co_await maybe_yield();
  }
  co_return overlaps;
}

bool PinReceiver::can_copy_files(const AdoptPinsRequest& request) const {
  const storage::DiskBudget& budget = context_.storage.get_budget();
  const auto capacity_bytes = static_cast<double>(budget.get_capacity_bytes());
  const double added_fraction = static_cast<double>(compute_total_bytes(request.files)) / capacity_bytes;
  const double used_fraction = get_used_fraction(budget) + added_fraction;
  if (!request.copy_source || used_fraction + min_used_fraction_difference >= request.sender_used_fraction) {
    return false;
  }
  // Incoming moves need the link, and will fill the disk further.
  if (request.sender_used_fraction < 1 && context_.replicas.get_status().incoming_move_count == 0) {
    return true;
  }
  return request.sender_used_fraction + added_fraction >= min_urgent_copy_used_fraction &&
         used_fraction < max_urgent_receiver_used_fraction &&
         static_cast<double>(budget.get_pinned_bytes()) / capacity_bytes <
             max_urgent_receiver_pinned_fraction;
}

Task<std::vector<storage::FilePin>> PinReceiver::obtain_files(const AdoptPinsRequest& request,
                                                              std::stop_token stop) {
  const bool can_copy = can_copy_files(request);
  std::vector<storage::FilePin> files;
  const auto obtain_file = [&](const storage::FileInfo& info) -> Task<Result<>> {
    std::optional<storage::FilePin> file =
        context_.storage.get_file_registry().try_pin(info.id, storage::FileHolder::reader);
    if (file && (file->is_held_by(storage::FileHolder::live_set) ||
                 (can_copy && file->is_held_by(storage::FileHolder::durable_pin)))) {
      if (!file->is_damaged() && file->get_info().checksum == info.checksum) {
        files.push_back(*std::move(file));
      }
    } else if (can_copy) {
      if (Result<storage::FilePin> copy = co_await copy_file(*request.copy_source, info, stop); copy) {
        files.push_back(*std::move(copy));
      }
    }
    co_return {};
  };
  std::ignore = co_await for_each_concurrently(request.files, file_copy_concurrency, obtain_file);
  co_return files;
}

Task<Result<storage::FilePin>> PinReceiver::copy_file(ShardAddress source, storage::FileInfo file,
                                                      std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto staged, co_await context_.replicas.pull_file(std::move(source), file, stop));
  CO_RETURN_IF_ERROR(co_await context_.storage.get_file_registry().sync_directory());
  context_.runtime.sync_points.mark("backup.handover.file_copied");
  co_return staged->pin_finished_file();
}

bool PinReceiver::may_sender_be_uploading(FileId file) const {
  return is_adopted(file) && context_.get_time() < adopted_files_.at(file).time + sender_upload_timeout;
}

void PinReceiver::forget_unpinned_files(const std::vector<storage::DurablePin>& pins) {
  decltype(adopted_files_) pinned_files;
  for (const storage::DurablePin& pin : pins) {
    pinned_files.insert(adopted_files_.extract(pin.file.id));
  }
  adopted_files_ = std::move(pinned_files);
}

}  // namespace tabletdb::backup
