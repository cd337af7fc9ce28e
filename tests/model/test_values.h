// Builders of types and of values in their native serialization.
#pragma once

#include <optional>

#include "model/data_type.h"
#include "tests/model/random_partition.h"

namespace tabletdb {

inline Bytes parse_hex(std::string_view hex) {
  Bytes bytes;
  for (std::size_t offset = 0; offset < hex.size(); offset += 2) {
    bytes.push_back(static_cast<char>(std::stoi(std::string(hex.substr(offset, 2)), nullptr, 16)));
  }
  return bytes;
}

inline DataType make_frozen(TypeKind kind, std::vector<DataType> parameters) {
  return {kind, std::move(parameters), true, "keyspace", "address"};
}

inline Bytes serialize_element(const std::optional<Bytes>& element) {
  return element ? make_big_endian(element->size(), 4) + *element : make_big_endian(-1, 4);
}

}  // namespace tabletdb
