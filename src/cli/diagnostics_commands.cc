// The commands that find the cause of slowness.
#include <fmt/ranges.h>

#include "cli/operator_command.h"

namespace tabletdb::cli {

namespace {

// Gives rates and latencies short headings and few digits.
std::string format_load_table(const json::value& rows, const std::vector<std::string>& keys) {
  json::array formatted(rows.as_array().size(), json::object());
  std::vector<std::string> headings;
  for (const std::string& key : keys) {
    std::string heading = boost::erase_last_copy(key, "_seconds");
    boost::replace_last(heading, "_bytes_per_second", "/s");
    boost::replace_last(heading, "_per_second", "/s");
    for (std::size_t index = 0; index < formatted.size(); ++index) {
      json::value& cell = formatted[index].get_object()[heading] = rows.at(index).at(key);
      if (key.ends_with("_bytes_per_second")) {
        cell = format_bytes(static_cast<std::uint64_t>(cell.to_number<double>()));
      } else if (key.ends_with("_per_second")) {
        cell = fmt::format("{:.{}f}", cell.to_number<double>(), cell.to_number<double>() < 10 ? 1 : 0);
      } else if (key.ends_with("_seconds")) {
        cell =
            cell.to_number<double>() == 0 ? "-" : fmt::format("{:.1f} ms", cell.to_number<double>() * 1000);
      }
    }
    headings.push_back(std::move(heading));
  }
  return format_table(formatted, headings);
}

std::string format_unresponsive_nodes(const json::object& result) {
  const json::value& nodes = result.at("unresponsive_nodes");
  return nodes.as_array().empty() ? "" : "\n\n" + format_fields({{"Missing the figures of", nodes}});
}

std::string format_top(const json::object& result) {
  const auto format_loads = [&](std::string_view list_key, std::vector<std::string> keys) {
    keys.insert(keys.end(), {"reads_per_second", "read_p99_seconds", "read_bytes_per_second",
                             "writes_per_second", "write_p99_seconds", "written_bytes_per_second"});
    return format_load_table(result.at(list_key), keys) + "\n\n";
  };
  return format_loads("nodes", {"node", "is_up", "is_slow", "response_seconds"}) +
         format_loads("tables", {"table"}) + format_loads("tablets", {"table", "range", "node"}) +
         format_load_table(result.at("partitions"),
                           {"table", "key", "node", "reads_per_second", "writes_per_second"}) +
         format_unresponsive_nodes(result);
}

TextFormatter format_load_list(std::string list_key, std::vector<std::string> keys) {
  return [list_key = std::move(list_key), keys = std::move(keys)](const json::object& result) {
    return format_load_table(result.at(list_key), keys) + format_unresponsive_nodes(result);
  };
}

std::string format_clients(const json::object& result) {
  return format_load_table(result.at("clients"),
                           {"host", "driver", "application", "role", "connection_count", "request_count",
                            "requests_per_second", "queue_wait_seconds", "shed_per_second"}) +
         fmt::format("\n\n{} of {} clients", result.at("clients").as_array().size(),
                     result.at("client_count").to_number<std::uint64_t>()) +
         format_unresponsive_nodes(result);
}

// Each call examines more files, and the nodes remember the results.
Result<json::object> find_large_partitions(Operation& operation) {
  while (true) {
    ASSIGN_OR_RETURN(json::object result, operation.client.call("large-partitions", operation.arguments));
    if (result.at("pending_file_count") == 0) {
      return result;
    }
  }
}

}  // namespace

void add_diagnostics_commands(CLI::App& app, Invocation& invocation) {
  OperatorCommand top(app, invocation, "top",
                      "Show the load and latency of nodes, tables, tablets and partitions",
                      call_command("top"), format_top);
  top.add_target().add_flag("--by-latency", "List the slowest tables and tablets instead of the busiest");
  OperatorCommand partitions(app, invocation, "large-partitions", "List the largest partitions",
                             find_large_partitions,
                             format_load_list("partitions", {"table", "key", "size_bytes", "node"}));
  partitions.add_target();
  OperatorCommand queries(
      app, invocation, "slow-queries", "List the slowest recent requests", call_command("slow-queries"),
      format_load_list("queries", {"end_time", "duration_seconds", "node", "client", "role", "response_bytes",
                                   "partition_key", "statement", "error"}));
  accept_duration(queries.add_argument<std::uint64_t>("--last", "How far to look back, in s, m, h or d [1h]"),
                  CLI::AsNumberWithUnit::UNIT_REQUIRED);
  OperatorCommand clients(app, invocation, "clients", "List the connected clients, busiest first",
                          call_command("clients"), format_clients);
  for (OperatorCommand* command : {&top, &partitions, &queries, &clients}) {
    command->add_argument<std::uint64_t>("--limit", "Rows of each list [10]");
    command->add_argument("--node", "Only the figures of this node");
  }
}

}  // namespace tabletdb::cli
