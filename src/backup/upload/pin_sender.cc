#include "backup/upload/pin_sender.h"

#include "backup/objects/file_object.h"

namespace tabletdb::backup {

namespace {

constexpr Duration offer_timeout = 2s;
constexpr Duration offer_retry_interval = 3s;
constexpr Duration adoption_duration = 500ms;
// A copy uses the link that moves need, so the upload gets this long to make it unnecessary.
constexpr Duration copy_delay = 3s;
constexpr Duration copy_retry_delay = 500ms;
constexpr std::uint64_t max_copy_request_bytes = 16 * mebibyte;
// The receiver refuses a whole request that would make its disk the fuller one.
constexpr std::uint64_t copy_request_capacity_divisor = 100;
constexpr std::size_t copy_candidate_count = 8;
// On an emptier disk, held space is not worth any traffic.
constexpr double min_copy_used_fraction = 0.5;

// After a rebuild, the replicas of other racks can have the same files, and their own captures of them. So if
// each replica has its own rack, only the successor in the rack of `sender` takes the pins.
std::vector<ShardKey> select_replica_receivers(const topology::Topology& topology,
                                               const topology::TabletRecord& tablet, NodeId sender) {
  const auto get_rack = [&](NodeId node) {
    const topology::NodeRecord* record = topology.find_node(node);
    return record != nullptr ? record->rack : std::string();
  };
  std::vector<ShardKey> receivers;
  std::map<std::string, ShardKey> receivers_by_rack;
  for (const topology::ReplicaLocation& replica : tablet.replicas) {
    receivers_by_rack[get_rack(replica.node)] = receivers.emplace_back(replica.node, replica.shard);
  }
  if (const auto successor = receivers_by_rack.find(get_rack(sender));
      successor != receivers_by_rack.end() && receivers_by_rack.size() == receivers.size()) {
    return {successor->second};
  }
  return receivers;
}

}  // namespace

void PinSender::offer_pins(const std::vector<HeldPin>& pins) {
  std::map<PinKey, OfferTimes> times;
  for (const auto& [pin, location] : pins) {
    const PinKey key(pin.owner, pin.file.id);
    times.insert(offer_times_.extract(key));
    times.try_emplace(
        key, TimePoint::min(), context_.get_time() + copy_delay,
        StrandedFile{pin.file.id, pin.table, pin.file.first_token, pin.file.last_token, pin.file.size_bytes});
  }
  offer_times_ = std::move(times);
  offer_to_replicas(pins);
  offer_copies(pins);
}

bool PinSender::is_stranded(const storage::DurablePin& pin) const {
  const auto times = offer_times_.find({pin.owner, pin.file.id});
  return times != offer_times_.end() && is_stranded(times->second);
}

bool PinSender::is_stranded(const OfferTimes& times) const {
  return times.stranded_time <= context_.get_time() &&
         get_used_fraction(context_.storage.get_budget()) >= min_copy_used_fraction;
}

std::vector<StrandedFile> PinSender::list_stranded_files(BackupId backup) const {
  std::vector<StrandedFile> files;
  for (const auto& [key, times] : offer_times_) {
    if (key.first == backup && is_stranded(times)) {
      files.push_back(times.file);
    }
  }
  return files;
}

Task<Result<>> PinSender::release_pins(BackupId backup, std::vector<FileId> files) {
  for (const FileId file : files) {
    if (const auto times = offer_times_.find({backup, file}); times != offer_times_.end()) {
      times->second.stranded_time = no_deadline;
    }
  }
  storage::DurablePins& durable_pins = context_.storage.get_durable_pins();
  CO_RETURN_IF_ERROR(co_await durable_pins.release_pins(backup, std::move(files)));
  durable_pins.get_change_condition().notify_all();
  co_return {};
}

void PinSender::offer_to_replicas(const std::vector<HeldPin>& pins) {
  const auto topology = context_.get_topology();
  const auto is_local = [this](const topology::ReplicaLocation& replica) {
    return replica.is_on_shard(context_.rpc.get_local_address());
  };
  std::map<std::tuple<BackupId, TableId, TabletRange>, AdoptPinsRequest> requests;
  for (const auto& [pin, location] : pins) {
    OfferTimes& times = offer_times_.at({pin.owner, pin.file.id});
    const topology::TabletPointer tablet = topology->find_tablet(pin.table, pin.file.first_token);
    if (times.next_offer_time <= context_.get_time() && tablet &&
        std::ranges::none_of(tablet->replicas, is_local)) {
      times.next_offer_time = context_.get_time() + offer_retry_interval;
      times.stranded_time = std::min(times.stranded_time, context_.get_time() + adoption_duration);
      requests.try_emplace({pin.owner, pin.table, tablet->range}, pin.owner, pin.table, location)
          .first->second.files.push_back(pin.file);
    }
  }
  for (AdoptPinsRequest& request : requests | std::views::values) {
    const topology::TabletPointer tablet =
        topology->find_tablet(request.table, request.files.front().first_token);
    const std::vector<ShardKey> receivers =
        select_replica_receivers(*topology, *tablet, context_.rpc.get_local_address().node);
    tasks_.spawn(
        [this, offer = std::move(request), receivers]() -> Task<> { co_await run_offer(offer, receivers); });
  }
}

// Uploads take the files in the opposite order.
void PinSender::offer_copies(const std::vector<HeldPin>& pins) {
  const storage::DiskBudget& budget = context_.storage.get_budget();
  if (context_.get_time() < next_copy_time_ || get_used_fraction(budget) < min_copy_used_fraction) {
    return;
  }
  const std::uint64_t max_bytes =
      std::min(max_copy_request_bytes, budget.get_capacity_bytes() / copy_request_capacity_divisor);
  std::optional<AdoptPinsRequest> request;
  std::uint64_t byte_count = 0;
  for (const auto& [pin, location] : pins) {
    if (context_.get_time() < offer_times_.at({pin.owner, pin.file.id}).copy_time &&
        get_used_fraction(budget) < min_urgent_copy_used_fraction) {
      continue;
    }
    if (!request) {
      request = {pin.owner, pin.table, location};
    } else if (pin.owner != request->backup ||
               receiver_.list_earlier_holders(pin.file.id) !=
                   receiver_.list_earlier_holders(request->files.front().id) ||
               pin.table != request->table || byte_count + pin.file.size_bytes > max_bytes) {
      continue;
    }
    request->files.push_back(pin.file);
    byte_count += pin.file.size_bytes;
  }
  if (request) {
    request->copy_source = context_.rpc.get_local_address();
    request->sender_used_fraction =
        get_used_fraction(budget) -
        (static_cast<double>(byte_count) / static_cast<double>(budget.get_capacity_bytes()));
    next_copy_time_ = no_deadline;
    tasks_.spawn(run_copy(*std::move(request)));
  }
}

std::vector<ShardKey> PinSender::select_copy_receivers(FileId file) const {
  // A file that came back would have waited in two more queues.
  const std::vector<NodeId> earlier_holders = receiver_.list_earlier_holders(file);
  std::vector<ShardKey> receivers;
  if (last_copy_receiver_) {
    receivers.push_back(*last_copy_receiver_);
  }
  std::vector<topology::NodeRecord> nodes = context_.list_nodes();
  std::erase_if(nodes, [this](const topology::NodeRecord& node) {
    return !node.is_active() || node.id == context_.rpc.get_local_address().node;
  });
  // A node of another rack can have another capture of the tablet, and its loss would take both.
  if (const topology::NodeRecord* local =
          context_.get_topology()->find_node(context_.rpc.get_local_address().node)) {
    std::erase_if(nodes, [&](const topology::NodeRecord& node) { return node.rack != local->rack; });
  }
  while (!nodes.empty() && receivers.size() < copy_candidate_count) {
    std::swap(nodes[context_.runtime.random() % nodes.size()], nodes.back());
    receivers.emplace_back(nodes.back().id, context_.runtime.random() % nodes.back().shard_count);
    nodes.pop_back();
  }
  std::erase_if(receivers,
                [&](ShardKey shard) { return std::ranges::contains(earlier_holders, shard.first); });
  return receivers;
}

Task<> PinSender::run_copy(AdoptPinsRequest request) {
  std::vector<ShardKey> receivers = select_copy_receivers(request.files.front().id);
  last_copy_receiver_ = co_await run_offer(std::move(request), std::move(receivers));
  next_copy_time_ = context_.get_time() + (last_copy_receiver_ ? Duration() : copy_retry_delay);
  context_.storage.get_durable_pins().get_change_condition().notify_all();
}

Task<std::optional<ShardKey>> PinSender::run_offer(AdoptPinsRequest request,
                                                   std::vector<ShardKey> receivers) {
  co_await context_.runtime.sync_points.reach("backup.handover.before_offer", tasks_.get_stop_token());
  std::erase_if(request.files,
                [this](const storage::FileInfo& file) { return !receiver_.try_lock_file(file.id); });
  const std::vector<storage::FileInfo> locked_files = request.files;
  for (const storage::FileInfo& file : request.files) {
    auto& holders = request.earlier_holders[file.id] = receiver_.list_earlier_holders(file.id);
    holders.push_back(context_.rpc.get_local_address().node);
    if (context_.is_spare({.owner = request.backup, .file = file})) {
      request.spare_files.push_back(file.id);
    }
  }
  request.is_sender_denied = context_.denied_locations.contains(request.location);
  std::optional<ShardKey> adopter;
  for (const ShardKey& receiver : receivers) {
    const std::size_t file_count = request.files.size();
    if (file_count > 0 && context_.rpc.is_responsive(receiver.first) &&
        !context_.is_removed(receiver.first)) {
      // After a failure the pins stay, and are uploaded or offered again.
      std::ignore = co_await hand_over_pins(request, receiver);
      adopter = request.files.size() < file_count ? receiver : adopter;
    }
  }
  for (const storage::FileInfo& file : locked_files) {
    receiver_.unlock_file(file.id);
  }
  co_return adopter;
}

Task<Result<>> PinSender::hand_over_pins(AdoptPinsRequest& request, ShardKey receiver) {
  const rpc::CallOptions options{.timeout = request.copy_source
                                                ? compute_download_timeout(compute_total_bytes(request.files))
                                                : offer_timeout,
                                 .stop = tasks_.get_stop_token()};
  CO_ASSIGN_OR_RETURN(const AdoptedPins adopted,
                      co_await context_.call_shard(receiver.first, receiver.second, request, options));
  if (adopted.files.empty()) {
    co_return {};
  }
  co_await context_.runtime.sync_points.reach("backup.handover.confirmed", options.stop);
  CO_RETURN_IF_ERROR(co_await release_pins(request.backup, adopted.files));
  const std::set<FileId> released_files(std::from_range, adopted.files);
  for (const storage::FileInfo& file : request.files) {
    if (released_files.contains(file.id)) {
      context_.runtime.logger.info("handed over file {} node={} bytes={}", file.id,
                                   context_.get_node_name(receiver.first), file.size_bytes);
    }
  }
  std::erase_if(request.files,
                [&](const storage::FileInfo& file) { return released_files.contains(file.id); });
  co_await context_.runtime.sync_points.reach("backup.handover.released", options.stop);
  co_return {};
}

}  // namespace tabletdb::backup
