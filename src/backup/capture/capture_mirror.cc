#include "backup/capture/capture_mirror.h"

#include "backup/objects/file_object.h"
#include "backup/shard_messages.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t max_mirror_count = 32;
constexpr Duration mirror_retry_delay = 2s;

// Pins stay in their rack, so those of these nodes never meet.
bool are_in_distinct_racks(const topology::Topology& topology, const std::vector<NodeId>& nodes) {
  std::set<std::string> racks;
  for (const NodeId id : nodes) {
    if (const topology::NodeRecord* node = topology.find_node(id)) {
      racks.insert(node->rack);
    }
  }
  return racks.size() == nodes.size();
}

}  // namespace

void CaptureMirror::start_mirror(TableId table, const SpareGroup& group, const Capture& capture) {
  const RangeKey key(group.table_index, capture.range);
  const auto topology = context_.get_topology();
  const topology::TabletPointer tablet = topology->find_tablet(table, capture.range.get_first_token());
  const auto retry_time = retry_times_.find(key);
  if (tasks_.get_task_count() >= max_mirror_count || !tablet || tablet->replicas.size() != 3 ||
      get_capture_basis(*tablet).slot_version != capture.basis.slot_version ||
      (retry_time != retry_times_.end() && retry_time->second > context_.get_time())) {
    return;
  }
  std::vector<const Capture*> members = group.captures;
  members.push_back(&group.spare);
  std::vector<Capture> others;
  std::vector<NodeId> nodes{tablet->replicas[capture.slot].node};
  for (const Capture* member : members) {
    if (member->range != capture.range || member->basis != capture.basis) {
      return;
    }
    if (member != &capture) {
      others.push_back(*member);
      nodes.push_back(member->node);
    }
  }
  const std::vector<NodeId> replica_nodes(
      std::from_range, tablet->replicas | std::views::transform(&topology::ReplicaLocation::node));
  if (others.size() == 2 && nodes.front() != capture.node && are_in_distinct_racks(*topology, nodes) &&
      are_in_distinct_racks(*topology, replica_nodes)) {
    retry_times_[key] = no_deadline;
    tasks_.spawn(run_mirror(key, capture.slot, tablet, std::move(others)));
  }
}

bool CaptureMirror::is_redundant(std::size_t table_index, const Capture& capture) const {
  const auto slot = redundant_slots_.find({table_index, capture.range});
  return slot != redundant_slots_.end() && slot->second == capture.slot;
}

Task<> CaptureMirror::run_mirror(RangeKey key, std::uint8_t slot, topology::TabletPointer tablet,
                                 std::vector<Capture> captures) {
  const ShardKey target(tablet->replicas[slot].node, tablet->replicas[slot].shard);
  const Result<> result = co_await for_each_concurrently(
      captures, captures.size(),
      [&](const Capture& capture) { return mirror_capture(capture, *tablet, target); });
  if (result) {
    context_.runtime.sync_points.mark("backup.captures_mirrored");
    redundant_slots_[key] = slot;
  } else {
    retry_times_[key] = context_.get_time() + mirror_retry_delay;
  }
}

Task<Result<>> CaptureMirror::mirror_capture(const Capture& capture, const topology::TabletRecord& tablet,
                                             ShardKey target) {
  AdoptPinsRequest request{.backup = job_.get_record().status.id,
                           .table = tablet.table,
                           .location = job_.get_record().status.location,
                           .sender_used_fraction = 1};
  CO_ASSIGN_OR_RETURN(request.files, co_await capture.files.read_files());
  std::erase_if(request.files, [this](const storage::FileInfo& file) { return files_.is_stored(file.id); });
  // The pins can have followed a move of that replica.
  const topology::ReplicaLocation& replica = tablet.replicas[capture.slot];
  const std::set<ShardKey> sources{{capture.node, capture.shard}, {replica.node, replica.shard}};
  for (const auto& [node, shard] : sources) {
    request.copy_source = context_.get_topology()->find_address({.node = node, .shard = shard});
    if (request.files.empty() || !context_.rpc.is_responsive(node)) {
      continue;
    }
    const rpc::CallOptions options{.timeout = compute_download_timeout(compute_total_bytes(request.files)),
                                   .stop = tasks_.get_stop_token()};
    CO_ASSIGN_OR_RETURN(const AdoptedPins adopted,
                        co_await context_.call_shard(target.first, target.second, request, options));
    const std::set<FileId> adopted_files(std::from_range, adopted.files);
    std::erase_if(request.files,
                  [&](const storage::FileInfo& file) { return adopted_files.contains(file.id); });
  }
  if (!request.files.empty()) {
    co_return make_error(ErrorCode::unavailable, "{} files were not mirrored", request.files.size());
  }
  co_return {};
}

}  // namespace tabletdb::backup
