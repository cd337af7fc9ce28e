// The commands that find the cause of slowness.
#include "admin/command.h"
#include "admin/counters.h"
#include "admin/diagnostics/diagnostics_messages.h"
#include "admin/json_conversion.h"
#include "cql/values/display_text.h"

namespace tabletdb::admin {

namespace {

constexpr Duration diagnostics_timeout = 5s;
constexpr Duration partition_scan_duration = 1s;
constexpr std::uint64_t default_row_limit = 10;
constexpr std::uint64_t max_row_limit = 10'000;
constexpr std::uint64_t default_slow_query_window_seconds = 3600;
constexpr std::uint64_t max_slow_query_window_seconds = 365UL * 86400;
// A node is slow if its mean response time is this many times the median of all nodes, and not negligible.
constexpr int slow_node_factor = 3;
constexpr Duration min_slow_response_time = 10ms;
constexpr Duration min_slow_total_duration =
    3s;  // Of all its calls, so that one late response is not enough.

struct Selection {
  std::uint64_t limit = 0;
  std::optional<NodeId> node;

  [[nodiscard]] bool has_node(NodeId id) const { return node.value_or(id) == id; }
};

Result<Selection> parse_selection(const Command& command) {
  ASSIGN_OR_RETURN(const auto limit, command.get_number("limit"));
  Selection selection{limit.value_or(default_row_limit)};
  if (selection.limit == 0 || selection.limit > max_row_limit) {
    return make_error(ErrorCode::invalid_argument, "argument 'limit' is {}, but must be 1 to {}",
                      selection.limit, max_row_limit);
  }
  if (command.get_string("node") != "") {
    ASSIGN_OR_RETURN(const topology::NodeRecord node, command.get_node("node"));
    selection.node = node.id;
  }
  return selection;
}

Result<std::set<TableId>> select_table_ids(const Command& command) {
  ASSIGN_OR_RETURN(const auto tables, command.get_known_target_tables());
  return std::ranges::to<std::set>(
      std::views::transform(tables, [](const auto& table) { return table->schema.id; }));
}

template <typename Response>
json::array list_unresponsive_nodes(const std::vector<NodeResponses<Response>>& nodes,
                                    const Selection& selection) {
  json::array names;
  for (const auto& [node, shards] : nodes) {
    if (!shards && selection.has_node(node.id)) {
      names.emplace_back(node.name);
    }
  }
  return names;
}

// The figures of a tablet or partition on the replica where they rank highest.
template <typename Value>
struct TopReplica {
  std::uint64_t rank = 0;
  std::string node;
  Value value{};
};

template <typename Key, typename Value, typename GetRank>
void keep_top_replicas(std::map<Key, TopReplica<Value>>& top, const std::map<Key, Value>& entries,
                       const std::string& node, GetRank get_rank) {
  for (const auto& [key, value] : entries) {
    if (const std::uint64_t rank = std::invoke(get_rank, value); rank >= top[key].rank) {
      top[key] = {rank, node, value};
    }
  }
}

json::object add_rates(json::object row, const RequestRates& rates) {
  row["reads_per_second"] = rates.reads.to_double();
  row["writes_per_second"] = rates.writes.to_double();
  return row;
}

json::object add_load(json::object row, const RecentLoad& load) {
  row["read_p99_seconds"] = to_json(load.reads.compute_p99());
  row["write_p99_seconds"] = to_json(load.writes.compute_p99());
  row["read_bytes_per_second"] = load.read_bytes.to_double();
  row["written_bytes_per_second"] = load.written_bytes.to_double();
  return add_rates(std::move(row), load.requests);
}

json::object describe_partition(const topology::Topology& topology, const TablePartition& partition,
                                const std::string& node) {
  const auto& [id, key] = partition;
  const topology::TablePointer table = topology.find_table(id);
  return {{"table", get_table_name(topology, id)},
          {"key", table ? cql::format_partition_key(table->schema, key) : ""},
          {"node", node}};
}

json::array describe_node_loads(const std::vector<NodeResponses<LoadReport>>& nodes,
                                const Selection& selection, std::map<NodeId, RecentLoad> loads,
                                std::map<NodeId, ResponseTimes> responses) {
  auto means = std::ranges::to<std::vector>(responses | std::views::values |
                                            std::views::transform(&ResponseTimes::get_mean));
  std::ranges::sort(means);
  const Duration median = means.empty() ? Duration() : means[(means.size() - 1) / 2];
  json::array rows;
  for (const auto& [node, shards] : nodes) {
    if (selection.has_node(node.id)) {
      const Duration mean = responses[node.id].get_mean();
      rows.push_back(
          add_load({{"node", node.name},
                    {"is_up", shards.has_value()},
                    {"is_slow", responses[node.id].total_duration >= min_slow_total_duration &&
                                    mean > std::max(slow_node_factor * median, min_slow_response_time)},
                    {"response_seconds", to_json(mean)}},
                   loads[node.id]));
    }
  }
  return rows;
}

}  // namespace

CommandResult get_top_load(const Command& command) {
  CO_ASSIGN_OR_RETURN(const Selection selection, parse_selection(command));
  LoadReportRequest request{.limit = selection.limit};
  CO_ASSIGN_OR_RETURN(request.tables, select_table_ids(command));
  CO_ASSIGN_OR_RETURN(request.is_by_latency, command.get_flag("by_latency"));
  const auto nodes = co_await call_all_nodes(command, request, diagnostics_timeout);
  const auto get_rank = [&](const RecentLoad& load) { return load.get_rank(request.is_by_latency); };
  std::map<NodeId, ResponseTimes> responses;
  std::map<NodeId, RecentLoad> node_loads;
  std::map<TableId, RecentLoad> tables;
  std::map<TabletKey, TopReplica<RecentLoad>> tablets;
  std::map<TablePartition, TopReplica<RequestRates>> partitions;
  for (const auto& [node, shards] : nodes) {
    for (const LoadReport& report : shards ? std::span(*shards) : std::span<const LoadReport>()) {
      add_counters(responses, report.replica_nodes);
      if (selection.has_node(node.id)) {
        for (const RecentLoad& load : report.tables | std::views::values) {
          add_counters(node_loads[node.id], load);
        }
        add_counters(tables, report.tables);
        keep_top_replicas(tablets, report.tablets, node.name, get_rank);
        keep_top_replicas(partitions, report.partitions, node.name, &RequestRates::get_total);
      }
      co_await maybe_yield();
    }
  }
  const auto topology = command.get_topology();
  json::array table_rows;
  for (const auto& [table, load] : select_top_entries(tables, selection.limit, get_rank)) {
    table_rows.push_back(add_load({{"table", get_table_name(*topology, table)}}, load));
  }
  json::array tablet_rows;
  for (const auto& [key, top] : select_top_entries(tablets, selection.limit, &TopReplica<RecentLoad>::rank)) {
    tablet_rows.push_back(add_load(
        {{"table", get_table_name(*topology, key.first)}, {"range", to_json(key.second)}, {"node", top.node}},
        top.value));
  }
  json::array partition_rows;
  for (const auto& [key, top] :
       select_top_entries(partitions, selection.limit, &TopReplica<RequestRates>::rank)) {
    partition_rows.push_back(add_rates(describe_partition(*topology, key, top.node), top.value));
  }
  co_return json::object{
      {"nodes", describe_node_loads(nodes, selection, std::move(node_loads), std::move(responses))},
      {"tables", std::move(table_rows)},
      {"tablets", std::move(tablet_rows)},
      {"partitions", std::move(partition_rows)},
      {"unresponsive_nodes", list_unresponsive_nodes(nodes, selection)}};
}

CommandResult list_large_partitions(const Command& command) {
  CO_ASSIGN_OR_RETURN(const Selection selection, parse_selection(command));
  LargePartitionRequest request{.limit = selection.limit, .scan_duration = partition_scan_duration};
  CO_ASSIGN_OR_RETURN(request.tables, select_table_ids(command));
  const auto nodes = co_await call_all_nodes(command, request, diagnostics_timeout);
  std::map<TablePartition, TopReplica<std::uint64_t>> partitions;
  std::uint64_t pending_file_count = 0;
  for (const auto& [node, shards] : nodes) {
    if (shards && selection.has_node(node.id)) {
      const LargePartitionReport report = sum_counters(*shards);
      keep_top_replicas(partitions, report.partitions, node.name, std::identity());
      pending_file_count += report.pending_file_count;
    }
    co_await maybe_yield();
  }
  json::array rows;
  for (const auto& [key, top] :
       select_top_entries(partitions, selection.limit, &TopReplica<std::uint64_t>::rank)) {
    rows.emplace_back(describe_partition(*command.get_topology(), key, top.node)).get_object()["size_bytes"] =
        top.value;
  }
  co_return json::object{{"partitions", std::move(rows)},
                         {"pending_file_count", pending_file_count},
                         {"unresponsive_nodes", list_unresponsive_nodes(nodes, selection)}};
}

CommandResult list_slow_queries(const Command& command) {
  CO_ASSIGN_OR_RETURN(const Selection selection, parse_selection(command));
  CO_ASSIGN_OR_RETURN(const auto window, command.get_number("last"));
  const std::chrono::seconds age(
      std::min(window.value_or(default_slow_query_window_seconds), max_slow_query_window_seconds));
  const SlowQueryRequest request{command.context.runtime.cluster_clock.get_upper_bound() - age,
                                 selection.limit};
  const auto nodes = co_await call_all_nodes(command, request, diagnostics_timeout);
  std::vector<std::pair<const cql::SlowQuery*, std::string_view>> queries;
  for (const auto& [node, shards] : nodes) {
    if (shards && selection.has_node(node.id)) {
      for (const cql::SlowQuery& query : *shards | std::views::join) {
        queries.emplace_back(&query, node.name);
      }
    }
  }
  std::ranges::stable_sort(queries, std::greater(), [](const auto& entry) { return entry.first->duration; });
  json::array rows;
  for (const auto& [query, node] : queries | std::views::take(selection.limit)) {
    rows.emplace_back(to_json_object(*query)).get_object()["node"] = node;
  }
  co_return json::object{{"queries", std::move(rows)},
                         {"unresponsive_nodes", list_unresponsive_nodes(nodes, selection)}};
}

CommandResult list_clients(const Command& command) {
  CO_ASSIGN_OR_RETURN(const Selection selection, parse_selection(command));
  const auto nodes = co_await call_all_nodes(command, ClientListRequest{}, diagnostics_timeout);
  ClientListRequest::Response clients;
  for (const auto& [node, shards] : nodes) {
    if (shards && selection.has_node(node.id)) {
      add_counters(clients, sum_counters(*shards));
    }
    co_await maybe_yield();
  }
  json::array rows;
  for (const auto& [identity, totals] :
       select_top_entries(clients, selection.limit, &ClientTotals::get_offered_rate)) {
    json::object& row = rows.emplace_back(to_json_object(identity)).get_object();
    row["connection_count"] = totals.connection_count;
    row["request_count"] = totals.request_count;
    row["requests_per_second"] = totals.requests.to_double();
    row["shed_per_second"] = totals.shed_requests.to_double();
    row["queue_wait_seconds"] = totals.compute_mean_wait_seconds();
  }
  co_return json::object{{"clients", std::move(rows)},
                         {"client_count", clients.size()},
                         {"unresponsive_nodes", list_unresponsive_nodes(nodes, selection)}};
}

}  // namespace tabletdb::admin
