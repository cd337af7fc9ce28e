// Clients' texts and keys in a form for reports and logs: short, and valid UTF-8.
#pragma once

#include "cql/values/value.h"
#include "model/partition.h"
#include "model/schema.h"

namespace tabletdb::cql {

[[nodiscard]] std::string make_display_text(std::string_view text, std::size_t max_bytes);

// As in JSON, and never an exception.
[[nodiscard]] std::string format_display_value(const DataType& type, ValueView value);
// The values of the columns, separated by commas; or the token, if the key's bytes are missing.
[[nodiscard]] std::string format_partition_key(const TableSchema& schema, const PartitionKey& key);

}  // namespace tabletdb::cql
