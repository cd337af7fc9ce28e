// Converts partition keys to and from the text in which an operator names them. The CQL module implements
// this, so that the modules below it need not know CQL's literals. Pure functions.
#pragma once

#include "base/result.h"
#include "model/partition.h"
#include "model/schema.h"

namespace tabletdb {

struct PartitionKeyCodec {
  // Returns up to `max_count` keys that have this text. The first one is that of an INSERT with it.
  Result<std::vector<PartitionKey>> (*parse_key)(const TableSchema& schema, const std::string& text,
                                                 std::size_t max_count) = nullptr;
  // The text of each column, or nothing if the key has no text form.
  std::vector<std::string> (*format_values)(const TableSchema& schema, const PartitionKey& key) = nullptr;
  // False if a value of `type` has keys that parse_key() does not return, whatever `max_count` is.
  bool (*can_list_encodings)(const DataType& type) = nullptr;
};

}  // namespace tabletdb
