// Commands on single tablets.
#include "admin/command.h"
#include "admin/json_conversion.h"
#include "admin/shard_service.h"
#include "repair/range_repair.h"
#include "topology/batch_log_table.h"
#include "topology/placement.h"

namespace tabletdb::admin {

namespace {

constexpr Duration move_report_timeout = 2s;
constexpr Duration repair_retry_timeout = 3s;
constexpr Duration repair_retry_delay = 50ms;
constexpr int max_update_attempt_count = 16;

struct ReplicaDescription {
  std::string node;
  ShardIndex shard = 0;
  IncarnationId incarnation;
  topology::ReplicaRole role = topology::ReplicaRole::voter;
};

struct TabletDescription {
  std::string table;
  TabletRange range;
  topology::RecordVersion version = 0;
  bool is_splitting = false;
  bool is_merging = false;
  std::optional<ReplicaDescription> destination;
  std::vector<ReplicaDescription> replicas;
};

TabletDescription describe_tablet(const topology::Topology& topology, const topology::TabletRecord& tablet) {
  const auto describe_replica = [&](const topology::ReplicaLocation& replica) {
    return ReplicaDescription{get_node_name(topology, replica.node), replica.shard, replica.incarnation,
                              replica.role};
  };
  return {
      get_table_name(topology, tablet.table),
      tablet.range,
      tablet.version,
      tablet.is_splitting,
      tablet.is_merge_requested || tablet.has_unmerged_replica(),
      tablet.move.transform([&](const topology::Move& move) { return describe_replica(move.destination); }),
      tablet.replicas | std::views::transform(describe_replica) | std::ranges::to<std::vector>()};
}

struct TabletKey {
  TableId table;
  TabletRange range;
};

// From the arguments "target" and "range".
Task<Result<TabletKey>> parse_tablet_key(const Command& command) {
  CO_ASSIGN_OR_RETURN(const auto tables, co_await command.get_target_tables());
  CO_ASSIGN_OR_RETURN(const std::string target, command.get_string("target"));
  if (tables.size() != 1 || !target.contains('.')) {
    co_return make_error(ErrorCode::invalid_argument, "'{}' is not of the form KEYSPACE.TABLE", target);
  }
  CO_ASSIGN_OR_RETURN(const std::string text, command.get_string("range"));
  TabletRange range;
  const char* end = text.data() + text.size();
  if (const char* separator = std::from_chars(text.data(), end, range.depth).ptr; separator != end) {
    std::from_chars(separator + 1, end, range.index);
  }
  if (format_as(range) != text || !range.is_valid()) {
    co_return make_error(ErrorCode::invalid_argument, "range '{}' is not DEPTH-INDEX with INDEX < 2^DEPTH",
                         text);
  }
  co_return TabletKey{tables.front()->schema.id, range};
}

// A merge would leave the batch log a partition that no pass reads.
Result<> check_resizable(const Command& command, TableId table) {
  if (topology::is_batch_log(command.get_topology()->find_table(table)->schema)) {
    return make_error(ErrorCode::invalid_argument, "only the balancer resizes the tablets of the batch log");
  }
  return {};
}

Task<Result<topology::TabletPointer>> read_tablet(const Command& command, TabletKey key) {
  CO_RETURN_IF_ERROR(co_await command.context.catalog.refresh_tablets(key.table, key.range, command.stop));
  const auto tablet = command.get_topology()->find_tablet(key.table, key.range.get_first_token());
  if (!tablet || tablet->range != key.range) {
    co_return make_error(ErrorCode::not_found, "the table has no tablet {}; see `tabletdb tablet list`",
                         key.range);
  }
  co_return tablet;
}

std::string describe_stage(const replica::MoveReport& report, std::uint64_t limit_bytes_per_second) {
  switch (report.stage) {
    case replica::MoveStage::streaming:
      if (report.sent_bytes >= report.total_bytes) {
        return "the destination to make the files and the forwarded writes durable";
      }
      return fmt::format("the stream, at {} of {} bytes{}", report.sent_bytes, report.total_bytes,
                         limit_bytes_per_second == 0
                             ? ""
                             : fmt::format(", which `throttle --stream` limits to {} bytes per second",
                                           limit_bytes_per_second));
    case replica::MoveStage::handoff:
      return "the last forwarded writes, and the commit in etcd";
    case replica::MoveStage::aborted:
      return "etcd to record the abort: " + report.abort_reason;
    default:
      return "the source to delete its files";
  }
}

// REQUIRES: the tablet has a move.
Task<std::string> describe_move_wait(const Command& command, topology::TabletPointer tablet) {
  const auto topology = command.get_topology();
  const topology::Move& move = *tablet->move;
  Result<std::vector<replica::MoveReport>> reports;
  // The call to the destination only checks that it responds.
  for (const topology::ReplicaLocation& replica : std::array{move.destination, tablet->replicas[move.slot]}) {
    const topology::NodeRecord* node = topology->find_node(replica.node);
    if (node == nullptr || node->is_removed()) {
      co_return "the balancer to abort the move of a removed node";
    }
    const rpc::CallOptions options{.timeout = move_report_timeout, .stop = command.stop};
    reports =
        co_await command.context.rpc.call(node->get_address(replica.shard), ListMovesRequest{}, options);
    if (!reports) {
      co_return fmt::format("node {} to respond: {}", node->name, reports.error());
    }
  }
  const auto report = std::ranges::find(*reports, move.id, &replica::MoveReport::id);
  co_return report == reports->end()
      ? "the source to start the move"
      : describe_stage(*report, topology->get_cluster().background_work.stream_bytes_per_second);
}

// Replaces the current record of the tablet by `update(record)`, and returns the replacement.
Task<Result<topology::TabletRecord>> update_tablet(
    const Command& command, TabletKey key,
    std::function<Result<topology::TabletRecord>(topology::TabletRecord)> update) {
  for (int attempt_count = 1;; ++attempt_count) {
    CO_ASSIGN_OR_RETURN(const topology::TabletPointer tablet, co_await read_tablet(command, key));
    CO_ASSIGN_OR_RETURN(topology::TabletRecord replacement, update(*tablet));
    std::vector<topology::TabletChange> changes{{*tablet, {replacement}}};
    const auto result = co_await command.context.catalog.change_tablets(std::move(changes), command.stop);
    if (result || result.error().code != ErrorCode::conflict || attempt_count == max_update_attempt_count) {
      CO_RETURN_IF_ERROR(result);
      co_return replacement;
    }
  }
}

}  // namespace

CommandResult list_tablets(const Command& command) {
  CO_ASSIGN_OR_RETURN(const auto tables, co_await command.get_target_tables());
  const auto topology = command.get_topology();
  json::array tablets;
  for (const auto& table : tables) {
    for (const auto& tablet : topology->list_tablets(table->schema.id)) {
      tablets.push_back(to_json(describe_tablet(*topology, *tablet)));
      co_await maybe_yield();
    }
  }
  json::object listing;
  listing["tablets"] = std::move(tablets);
  co_return listing;
}

CommandResult show_tablet(const Command& command) {
  CO_ASSIGN_OR_RETURN(const TabletKey key, co_await parse_tablet_key(command));
  CO_ASSIGN_OR_RETURN(const topology::TabletPointer tablet, co_await read_tablet(command, key));
  std::string waiting_for;
  if (tablet->move) {
    waiting_for = co_await describe_move_wait(command, tablet);
  } else if (!tablet->has_only_voters()) {
    waiting_for = "the rebuild of a replica";
  } else if (tablet->is_splitting) {
    waiting_for = command.get_topology()->get_cluster().background_work.is_compaction_paused
                      ? "the split compactions, which are paused until `tabletdb compaction resume`"
                      : "the split compactions of all replicas";
  }
  json::object result = to_json_object(describe_tablet(*command.get_topology(), *tablet));
  result["move_id"] = tablet->move ? to_json(tablet->move->id) : json::value();
  result["waiting_for"] = waiting_for;
  co_return result;
}

CommandResult move_tablet(const Command& command) {
  const auto add_move = [&](topology::TabletRecord tablet) -> Result<topology::TabletRecord> {
    ASSIGN_OR_RETURN(const auto source, command.get_node("from"));
    ASSIGN_OR_RETURN(const auto destination, command.get_node("to"));
    ASSIGN_OR_RETURN(const auto shard, command.get_number("shard"));
    const auto slot = static_cast<std::size_t>(
        std::ranges::find(tablet.replicas, source.id, &topology::ReplicaLocation::node) -
        tablet.replicas.begin());
    if (slot == tablet.replicas.size()) {
      return make_error(ErrorCode::invalid_argument, "node {} has no replica of tablet {}", source.name,
                        tablet.range);
    }
    return topology::add_move(*command.get_topology(), std::move(tablet), slot, destination.id,
                              std::min<std::uint64_t>(shard.value_or(0), UINT16_MAX),
                              command.context.runtime.random);
  };
  CO_ASSIGN_OR_RETURN(const TabletKey key, co_await parse_tablet_key(command));
  CO_ASSIGN_OR_RETURN(const auto tablet, co_await update_tablet(command, key, add_move));
  json::object result;
  result["id"] = to_json(tablet.move->id);
  co_return result;
}

CommandResult split_tablet(const Command& command) {
  const auto add_split = [](topology::TabletRecord tablet) -> Result<topology::TabletRecord> {
    if (tablet.range.depth == TabletRange::max_depth) {
      return make_error(ErrorCode::invalid_argument, "tablet {} has the maximum depth", tablet.range);
    }
    if (!tablet.has_only_voters() || tablet.has_unmerged_replica()) {
      return make_error(ErrorCode::conflict, "tablet {} has a rebuild or a merge in progress", tablet.range);
    }
    tablet.is_splitting = true;
    return tablet;
  };
  CO_ASSIGN_OR_RETURN(const TabletKey key, co_await parse_tablet_key(command));
  CO_RETURN_IF_ERROR(check_resizable(command, key.table));
  CO_RETURN_IF_ERROR(co_await update_tablet(command, key, add_split));
  co_return json::object();
}

CommandResult merge_tablet(const Command& command) {
  CO_ASSIGN_OR_RETURN(const TabletKey key, co_await parse_tablet_key(command));
  CO_RETURN_IF_ERROR(check_resizable(command, key.table));
  const TabletRange parent = key.range.get_parent();
  CO_RETURN_IF_ERROR(co_await command.context.catalog.refresh_tablets(key.table, parent, command.stop));
  const auto halves = command.get_topology()->list_tablets(key.table, parent);
  if (key.range.depth == 0 || halves.size() != 2) {
    co_return make_error(ErrorCode::invalid_argument,
                         "a merge needs tablet {} and its sibling, but range {} has {} tablets", key.range,
                         parent, halves.size());
  }
  if (halves[0]->is_splitting || halves[1]->is_splitting) {
    co_return make_error(ErrorCode::conflict, "tablet {} or its sibling is splitting", key.range);
  }
  const auto request_merge = [](topology::TabletRecord tablet) -> Result<topology::TabletRecord> {
    tablet.is_merge_requested = true;
    return tablet;
  };
  CO_RETURN_IF_ERROR(co_await update_tablet(command, {key.table, parent.get_child(0)}, request_merge));
  co_return json::object();
}

CommandResult repair_tablet(const Command& command) {
  CO_ASSIGN_OR_RETURN(TabletKey key, co_await parse_tablet_key(command));
  TimePoint retry_deadline = no_deadline;
  while (true) {
    const Result<std::uint64_t> partition_count = co_await repair::repair_range(
        command.context.coordinator, command.context.catalog, key.table, key.range, command.stop);
    if (partition_count) {
      json::object result;
      result["repaired_partition_count"] = *partition_count;
      co_return result;
    }
    // A node that has just started or is briefly stalled counts as down.
    if (const TimePoint now = command.context.runtime.executor.get_time();
        partition_count.error().code == ErrorCode::unavailable && now < retry_deadline) {
      retry_deadline = std::min(retry_deadline, now + repair_retry_timeout);
      co_await sleep_for(repair_retry_delay, command.stop);
      CO_RETURN_IF_ERROR(check_stop(command.stop));
      continue;
    }
    // After a merge, the tablet that contains the range is repaired.
    const auto tablet = command.get_topology()->find_tablet(key.table, key.range.get_first_token());
    if (!tablet || key.range.contains(tablet->range)) {
      co_return std::unexpected(partition_count.error());
    }
    key.range = tablet->range;
  }
}

}  // namespace tabletdb::admin
