#include "cql/values/display_text.h"

#include <ranges>

#include <fmt/ranges.h>

#include "cql/cql_error.h"
#include "cql/values/json.h"
#include "model/key_encoding.h"

namespace tabletdb::cql {

namespace {

constexpr std::size_t max_display_value_bytes = 100;

}  // namespace

std::string make_display_text(std::string_view text, std::size_t max_bytes) {
  std::size_t size = std::min(text.size(), max_bytes);
  while (size > 0 && size < text.size() && (text[size] & 0xC0) == 0x80) {
    --size;  // To the start of a UTF-8 sequence.
  }
  std::string result(text.substr(0, size));
  if (!validate_value({TypeKind::text}, result)) {
    result = fmt::format("{:?}", result);
  }
  return size < text.size() ? result + "..." : result;
}

std::string format_display_value(const DataType& type, ValueView value) {
  if (value.bytes.size() > UINT16_MAX || (value.is_present() && !validate_value(type, value.bytes))) {
    return "(invalid)";
  }
  return make_display_text(catch_cql_error([&] { return format_json(type, value); }).value_or("(invalid)"),
                           max_display_value_bytes);
}

std::string format_partition_key(const TableSchema& schema, const PartitionKey& key) {
  const Result<std::vector<Bytes>> values = decode_partition_key(schema, key.bytes);
  if (key.bytes.empty() || !values) {
    return fmt::format("token {}", key.token);
  }
  std::vector<std::string> texts;
  for (const auto& [column, value] :
       std::views::zip(schema.get_columns(ColumnKind::partition_key), *values)) {
    texts.push_back(format_display_value(column.type, ValueView(value)));
  }
  return fmt::to_string(fmt::join(texts, ", "));
}

}  // namespace tabletdb::cql
