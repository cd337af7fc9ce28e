// Formats the JSON results of commands for a terminal.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include <boost/json/value.hpp>

namespace tabletdb::cli {

namespace json = boost::json;

// Escapes control characters, so that a name cannot forge a line or control the terminal.
[[nodiscard]] std::string escape_text(std::string_view text);
// "1.5 GiB"
[[nodiscard]] std::string format_bytes(std::uint64_t byte_count);
// "2h05m", "3m05s" or "7s"
[[nodiscard]] std::string format_duration(std::chrono::duration<double> duration);
// The suffix of `key` selects the format.
[[nodiscard]] std::string format_value(std::string_view key, const json::value& value);
// One line for each object of `rows`, and one column for each key. A key's suffix selects its format.
[[nodiscard]] std::string format_table(const json::value& rows, const std::vector<std::string>& keys);
// One "key: value" line for each field.
[[nodiscard]] std::string format_fields(const json::object& object);

// REQUIRES: `status` also has the list "moves".
[[nodiscard]] std::string format_status(const json::object& status);
// A suffix such as "; compaction is paused", or an empty string.
[[nodiscard]] std::string format_paused_work(const json::value& cluster);
// The pauses and limits in the field "cluster".
[[nodiscard]] std::string format_background_work(const json::object& result);
[[nodiscard]] std::string format_space(const json::object& space);
[[nodiscard]] std::string format_maintenance(const json::object& result);
[[nodiscard]] std::string format_plan(const json::object& plan);
[[nodiscard]] std::string format_tablet(json::object tablet);
[[nodiscard]] std::string format_tablets(const json::object& listing);

}  // namespace tabletdb::cli
