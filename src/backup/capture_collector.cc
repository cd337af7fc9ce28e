#include "backup/capture_collector.h"

#include <algorithm>

#include "backup/shard_messages.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t concurrent_shard_count = 256;
constexpr std::size_t captures_in_flight_for_each_shard = 32;
constexpr Duration capture_timeout = 10s;
constexpr Duration min_round_delay = 10ms;
constexpr Duration max_round_delay = 500ms;
// For a table whose floor is ONE: how long a shard may fail before the backup goes on without it.
constexpr Duration optional_replica_timeout = 15s;

std::vector<TabletRange> list_ranges(const std::vector<topology::TabletPointer>& tablets) {
  return {std::from_range, tablets | std::views::transform([](const auto& tablet) { return tablet->range; })};
}

}  // namespace

CaptureCollector::CaptureCollector(BackupContext& context, RunningJob& job, BackupManifest manifest)
    : context_(context), job_(job), manifest_(std::move(manifest)) {
  manifest_.tables.resize(job.get_record().tables.size());
  for (const TableBackup& table : manifest_.tables) {
    capture_sets_.emplace_back(table.captures);
  }
}

Task<Result<>> CaptureCollector::capture_missing_ranges() {
  const std::stop_token stop = job_.get_stop_token();
  for (Duration delay{};; delay = std::clamp(delay * 2, min_round_delay, max_round_delay)) {
    // The manifest's schema is read after the last capture, so it has every column of the captured data.
    if (const Result<> result = co_await context_.catalog.refresh_schema(stop); result) {
      const auto topology = context_.get_topology();
      CO_ASSIGN_OR_RETURN(const Round round, plan_round(*topology));
      if (round.captures.empty() && !round.has_incomplete_topology) {
        if (round.skipped_replica_count > 0) {
          job_.set_note(
              NoteKind::unreachable_replicas,
              fmt::format("{} unreachable replicas of tables with consistency_floor ONE are left out, "
                          "with the writes that only they have",
                          round.skipped_replica_count));
        }
        complete_manifest(*topology);
        failures_.clear();
        job_.set_wait_cause("");
        co_return {};
      }
      co_await run_round(round);
    }
    co_await sleep_for(delay, stop);
    CO_RETURN_IF_ERROR(check_stop(stop));
  }
}

std::size_t CaptureCollector::remove_captures_if(const std::function<bool(const Capture&)>& is_lost) {
  std::size_t removed_count = 0;
  for (auto&& [table, captures] : std::views::zip(manifest_.tables, capture_sets_)) {
    removed_count += captures.remove_captures_if([&](const Capture& capture) {
      if (!is_lost(capture)) {
        return false;
      }
      table.ranges.clear();
      add_failure({capture.node, capture.shard});
      return true;
    });
  }
  return removed_count;
}

Result<CaptureCollector::Round> CaptureCollector::plan_round(const topology::Topology& topology) const {
  Round round;
  for (const CaptureSet& captures : capture_sets_) {
    for (const Capture& capture : captures.list_captures()) {
      ++round.capture_counts[capture.node];
    }
  }
  for (std::size_t index = 0; index < manifest_.tables.size(); ++index) {
    if (!manifest_.tables[index].ranges.empty()) {
      continue;
    }
    const topology::TablePointer table = topology.find_table(job_.get_record().tables[index]);
    if (!table || table->state == topology::TableState::dropped ||
        topology.find_keyspace(table->schema.keyspace) == nullptr) {
      return make_error(ErrorCode::not_found, "the table {} was dropped before it was captured",
                        job_.get_record().status.tables[index]);
    }
    const std::vector<topology::TabletPointer> tablets = topology.list_tablets(table->schema.id);
    round.has_incomplete_topology |= !is_ring_tiled(list_ranges(tablets));
    for (const topology::TabletPointer& tablet : tablets) {
      plan_tablet(index, tablet, table->schema.options.consistency_floor, round);
    }
  }
  return round;
}

void CaptureCollector::plan_tablet(std::size_t table_index, const topology::TabletPointer& tablet,
                                   Consistency consistency_floor, Round& round) const {
  const std::size_t slot_count = tablet->replicas.size();
  std::vector<std::uint8_t> open_slots;
  std::size_t unreachable_count = 0;
  for (std::uint8_t slot = 0; slot < static_cast<std::uint8_t>(slot_count); ++slot) {
    if (!capture_sets_[table_index].is_covered(tablet->range, slot)) {
      open_slots.push_back(slot);
      const ShardFailures failures = get_failures(tablet->replicas[slot]);
      unreachable_count +=
          failures.count > 1 && context_.get_time() > failures.first_time + optional_replica_timeout ? 1 : 0;
    }
  }
  const std::size_t covered_count = slot_count - open_slots.size();
  std::size_t required_count = (slot_count / 2) + 1;
  if (consistency_floor == Consistency::one) {
    const bool is_exhausted = covered_count > 0 && unreachable_count == open_slots.size();
    required_count = is_exhausted ? covered_count : slot_count;
    round.skipped_replica_count += slot_count - required_count;
  }
  std::ranges::stable_sort(open_slots, {}, [&](std::uint8_t slot) {
    const topology::ReplicaLocation& replica = tablet->replicas[slot];
    return std::tuple(get_failures(replica).count, !context_.rpc.is_responsive(replica.node),
                      round.capture_counts[replica.node]);
  });
  for (const std::uint8_t slot :
       open_slots | std::views::take(required_count - std::min(required_count, covered_count))) {
    const topology::ReplicaLocation& replica = tablet->replicas[slot];
    round.captures[{replica.node, replica.shard}].push_back({table_index, tablet, slot});
    ++round.capture_counts[replica.node];
  }
}

CaptureCollector::ShardFailures CaptureCollector::get_failures(
    const topology::ReplicaLocation& replica) const {
  const auto failures = failures_.find({replica.node, replica.shard});
  return failures == failures_.end() ? ShardFailures{} : failures->second;
}

void CaptureCollector::add_failure(ShardKey shard) {
  ++failures_.try_emplace(shard, ShardFailures{.first_time = context_.get_time()}).first->second.count;
}

Task<> CaptureCollector::run_round(const Round& round) {
  const auto capture_on_shard = [&](const auto& entry) -> Task<Result<>> {
    const ShardKey shard = entry.first;
    const Result<> result = co_await for_each_concurrently(
        entry.second, captures_in_flight_for_each_shard,
        [&](const PlannedCapture& planned) { return request_capture(shard, planned); });
    if (result) {
      failures_.erase(shard);
    } else {
      add_failure(shard);
      job_.set_wait_cause(fmt::format("a capture on node {} failed: {}", context_.get_node_name(shard.first),
                                      result.error()));
    }
    co_return {};
  };
  std::ignore = co_await for_each_concurrently(round.captures, concurrent_shard_count, capture_on_shard);
}

Task<Result<>> CaptureCollector::request_capture(ShardKey shard, const PlannedCapture& planned) {
  const CaptureRequest request{manifest_.id, *planned.tablet, planned.slot};
  const rpc::CallOptions options{.timeout = capture_timeout, .stop = job_.get_stop_token()};
  CO_ASSIGN_OR_RETURN(CaptureResponse response,
                      co_await context_.call_shard(shard.first, shard.second, request, options));
  if (response.capture) {
    capture_sets_[planned.table_index].add_capture(*std::move(response.capture));
  } else if (response.tablet) {
    context_.catalog.get_view().apply(*std::move(response.tablet));
  }
  co_return {};
}

void CaptureCollector::complete_manifest(const topology::Topology& topology) {
  for (auto&& [table, captures, id] :
       std::views::zip(manifest_.tables, capture_sets_, job_.get_record().tables)) {
    if (table.ranges.empty()) {
      table.schema = topology.find_table(id)->schema;
      table.ranges = list_ranges(topology.list_tablets(id));
      table.captures.assign_range(captures.list_captures());
      manifest_.keyspaces[table.schema.keyspace] = *topology.find_keyspace(table.schema.keyspace);
    }
  }
}

}  // namespace tabletdb::backup
