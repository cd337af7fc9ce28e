// Formats the JSON results of commands for a terminal.
#pragma once

#include <string>
#include <vector>

#include <boost/json/value.hpp>

namespace tabletdb::cli {

namespace json = boost::json;

// "1.5 GiB"
[[nodiscard]] std::string format_bytes(std::uint64_t byte_count);
// One line for each object of `rows`, and one column for each key. A key's suffix selects its format.
[[nodiscard]] std::string format_table(const json::value& rows, const std::vector<std::string>& keys);
// One "key: value" line for each field.
[[nodiscard]] std::string format_fields(const json::object& object);

[[nodiscard]] std::string format_status(const json::object& status);
[[nodiscard]] std::string format_tablets(const json::object& listing);

}  // namespace tabletdb::cli
